# One way from a name to its candidates

## The problem

A tester screened customers against the real OFAC list. It cleared 721 of 840 listed Russians in the German spelling without the patronymic, and 413 of 1,000 companies that came with their own number under a new name. No answer showed a doubt.
Searches, screenings and reconciliation each had their own questions to the index, their own score and their own cut.

## What we built

- **One lookup.** `SimilarNames` serves all three. A screening adds the nearest names under the same anchors, for aliases that share only a rare word. `CandidateFinder` and `Shortlist` serve screening and reconciliation alike.
- **The sound of each pair of words** is an anchor, placed by the sound of a third word. Its code, `ConsonantCode`, keeps only what all romanizations share, and branches at an ambiguous letter. `Phonemes` then aligns two words by the sounds that their letters may have.
- **Pairs of ends.** A typo leaves one end of a word as it was, so one of four pairs of ends survives a typo in each of two words.
- **Strong evidence keeps its place,** and `incomplete` names any cut that may have lost a notable candidate.

## What we tried

| option | outcome |
| --- | --- |
| The whole name's code for pairs too: a ring of consonants without repeats | Found everything, but its anchors were crowded. Beside a million, an unfiltered screening took 28 ms for 4.6, and 16% of rows were `common_name`. With the boundary between the words and repeats kept, and each word compared once for each anchor: 12 ms and 0.3% |
| Any two letters that share a sound are equal, and words are run together freely | 15% of strangers had a `name_score` of 70, for 4.2%: Amit was Amjad, and Jones was Eisa Jan. A cost for a letter's unusual sound, and a stricter test for joined words, gave 5.6%. One partner for each word gave 4.9% |
| Pairs of ends only for words of four letters or more | 2.5% of the rows with two typos were cleared. With ends of one letter for a short word, 1.3% |
| No way to a lone respelled surname | 211 of 393 rows such as "S. Lawrow" were cleared. With guesses at its English spelling, 17 |
| Scoring every member of a row's blocks, and seeking similar names even beside 20 exact ones | 11.9 ms for an unfiltered row. Without both where they cannot help, 8.7 |

These were weighed on paper only:

- **Commons Codec.** Its Daitch-Mokotoff Soundex has the branching that we use. But it keeps "v" and "w" as consonants, and knows no Spanish "j" for "kh", so Oualid and Jaled would miss. Beider-Morse gives many codes for a word, and a pair needs their product in rows.
- **The sound of a single word as an anchor.** Ivanov's is "n". Such anchors would hold several percent of all names on one shard.
- **The source in the index's key.** It would make a list's names readable at any size. But a name would have rows for each of its sources, and ids such as `FILING:3` make a source of each filing. So a filtered scan reads 16,384 rows, and then says that it was cut. Among billions of mentions, common names will often be `incomplete`.

## Measured

`bench/screening` on the 8,293 listings of `ofac_sanctions` beside a million generated mentions, within the list. The spellings are made by rule, so they are model-labelled. Rows that are cleared, of 393 or 400:

| the row has | 0.4.0 | now |
| --- | --- | --- |
| a name or an alias (2,000 rows); another order; one typo; initials | 0 | 0 |
| a typo in each of two names | 154 | 5 |
| three Russian names in German, French, Polish, Swedish, Spanish, Turkish, Dutch | 66, 0, 174, 57, 0, 7, 61 | 0 each |
| the same without the patronymic | 134, 38, 192, 66, 6, 27, 76 | 0 each |
| German, without it, with the birth date | 74 | 0 |
| German, with an initial for the given name | 324 | 17 |
| an Arabic name in those seven | 6, 1, 6, 0, 7, 45, 28 | 2 in Turkish, otherwise 0 |
| a company's name, cut at 35 characters | 1 | 1 |
| its number under a new name, under its own key or another | not run | 0 |

Six more languages were kept back until the end, and nothing was tuned to them. Without the patronymic:

| | Czech | Finnish | Italian | Portuguese | Romanian | Hungarian |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 60 | 39 | 55 | 37 | 83 | 166 |
| now | 0 | 0 | 0 | 2 | 8 | 45 |

Hungarian writes "gy" for a soft "d", which the code takes for another class.

Strangers with a `name_score` of 70: 2.8% for 1.4% of 500 people of `historical_50k`, and 4.9% for 4.2% of 2,000 generated ones, many of whom have short Chinese names.

## What it costs

On `coref serve`, on a machine with three times as much load as cores, so times are good to about a quarter:

| | 0.4.0 | now |
| --- | --- | --- |
| CPU of a screened row within the list | 12 to 15 ms | 10 to 13 ms |
| the same without a filter | 4.2 to 5.0 ms | 6.2 to 9.5 ms |
| CPU of a search for similar names | 2.5 to 3.9 ms | 4.4 to 6.1 ms |
| shards that a search with a typo asks, of 64 | up to 9 | up to about 20 |
| bytes written for a mention, in three days on 300,000 | 731, 1,019, 1,226 | 808, 1,107, 1,213 |
| its mail, and the index's share of that | 1,280 and 249 | 1,364 and 319 |

The bytes include the other changes of this release, and are 5 to 7% more.
**The aim of 1.5 times the CPU is missed** for an unfiltered screening and for a search with similar names, which take 1.5 to 2 times as much. Nearly half of such a search compares the strangers under a sound. A finer code in the place, whose readings the shard enumerates, would spare most of that. A search that finds the very name and asks for no similar ones is as before.
