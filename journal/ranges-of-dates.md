# Ranges of dates

## The problem

An analyst who knows that somebody was born in the seventies had to search ten times, and could not list the filings of one year.
Stored bytes were already the main cost of a day, so a range was to add none.

## In a search

| | |
| --- | --- |
| An ordered index of dates | It adds rows for every dated attribute. Not built |
| Read each candidate's mentions | A common name has thousands of candidates, and a large entity would be judged by a sample. Not built |
| **Any of the periods that make up the range** | A search for `1971` or `1971-04` already finds a day in it. So `1970-11-30..1973-02` is two years, three months and a day. Chosen |

A range thus reads dates exactly as an equal search does, with the order of day and month that each feed uses.
It finds what lies wholly within it, since the index cannot tell a bare `1971` from the year of a whole date.
An ambiguous date can lie in two of the periods, so a hit does not say how many mentions matched.

The periods travel with each candidate that is checked, which is why a range needs both ends, and has a limit.

A search by a mention's own `date` was left out. It is no attribute, so no profile has it, and indexing it would add a term for nearly every mention.
Whoever needs that sends it as `filing_date` too.

## In an entity

The listing reads the mentions in their usual order and keeps those in the range, so it is complete for an entity of any size. A page ends after about 10,000.
As for links, a date that is only a year counts if any of its days is in the range: here nothing stands in the way of showing it.

## Times

On the corpus of [the watchlists' times](stored-watchlists.md#times), with similar names, as the median of seven requests in ms.

| a search narrowed by | a rare name | Wei Wang | Smith |
| --- | --- | --- | --- |
| a city | 14 | 22 | 59 |
| a decade or two | 11 | 40 | 75 |
| 200 years and 80 other periods, which find nobody | 13 | 37 | 212 |
| 20 years by the month, which find nobody | 13 | 51 | 423 |

So a search with a range waits in the queue of the long questions. Of the entity with 20,000 mentions, a page of one year took 35 ms, where a plain one takes 7.
A page that finds nothing took 92 ms, and all 1,139 mentions of a year 171 ms.
