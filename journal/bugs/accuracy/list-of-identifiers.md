# A list of identifiers contradicted its own items

- **Showed:** `list-of-identifiers`, found by a tester of the clients. Of 100 companies that filed with "A" and with "A; B", none was one entity. With no identifier in the second filing, all were.
- **Cause:** `Features` read the list as the one code "AB". Of a list of birth dates it read the first, or a mixture; of a list of genders nothing, so that a title decided.
- **Fix:** the items are read one by one, and repeats and blanks are dropped.
  - Up to 32 identifiers are one value, and eight are blocking keys. It agrees with any part of itself. Lists that merely overlap conflict, as before.
    At first they did not, and the fix's tester showed that namesakes then merge by a label beside their numbers (`lists-that-share-a-label`).
    To read them as any other list would have let namesakes with different lists merge.
  - Of several birth dates, the year or month that they share is the date. They are also a list like any other.
  - Both genders are none.
- **Test:** `ListsInSingleValuedFieldsTest`.
- **Cost:** `Model.FORMAT` is 30, so an upgrade fits a new model and rebuilds the derived tables. It moves no mention: a refit joins what was kept apart.
  The generated sets have no such lists, nor have fec_committees, ofac_sanctions, historical_50k, febrl3, patstat_companies and aminer_authors. The other sets were not looked at.

## Given up

Of birth dates in different years, the first counts, as before, and contradicts a filing that has another of them (`datesOfDifferentYearsStillContradictAllButTheFirst`).
Every other reading that was tried merged strangers, which is worse.

**As no date.** Its tester showed that 85 and 91 of 100 such people then merge with a namesake who is 30 years younger, against 8 (`two-birth-dates-merge-strangers`).

**As a set of alternatives** (`30a1e7ec`, undone before any release). The closest of up to 32 dates counted, less the log of their number.
A filing with the second date then joined its person in 60 of 60 trials, against 3. But its tester found three new bugs:

- A list with one namesake's date and a typo of another's joined the two, born 30 years apart: 40 of 40 pairs, against at most 4 (`list-of-dates-bridges-namesakes`).
- A placeholder that never stood first was taken for a rare date: 100 of 100 pairs, against none (`placeholder-in-a-list-of-dates`).
- 3,000 filings with 32 dates each held up an epoch for 205 s, against 1 s (`long-lists-of-dates-stall`).

**As a stricter set** (never committed). A later date counted only without a typo, and between two lists only if one was part of the other. The fit counted every date, and so found the placeholder.
A list explained no value that had a rival in the entity, and a single date beside it gave the signature. The three cases held, and in 100,000 random entities no lists hid the conflict of two dates.
Yet namesakes still merged. Of 200 pairs, born 30 years apart and with three filings and an address each, over two seeds:

| further filings of that name | the first date counts | the stricter set |
| --- | --- | --- |
| none | 0 | 0 |
| one with both dates | 0 | 14 |
| ten with both dates | 0 | 15 |
| one with a typo of the one date, and then the other | 0 | 6 |

The cause was not established. The score sees the conflict, so probably the search joins both people to the list and does not find the split.
Also, 3,000 filings with the same 32 dates in different orders still held up an epoch for over a minute.

`aListContradictsOnlyWhatItDoesNotHave` has four rows that fail at `30a1e7ec`, and the three cases remain for the next attempt.
