# Less work in a day's stages

**The problem.** On real nodes with 3 million mentions each, a worker took 400 µs of CPU for a day's mention, and had to take half. The roofline is about 18 µs (an estimate:
seven scores, parsing, both indexes, compression and mail). The profile was flat: scoring 20%, attaching 17%, look-ups 15%, the query index about 15%.

**The outcome** is 5 to 11% less CPU for a day, 3 to 6% less for a load, and 12 bytes less for a stored mention. **Halving was missed by far.** Only work that was left out paid. No tuned loop did.

## The method

`coref serve --shards 4` with the workers' collector and heap, on a very busy AMD EPYC VM with JDK 17. Four variants ran side by side, each on one core, and changed cores every 250 ms.
All times are CPU times. Two runs of one build differed by up to 2.6% on a day. The corpus, unless said otherwise, is `coref generate --mentions 2000000 --hot-name-share 0.02 --seed 391`, with days of 3%.
Times of parts are from async-profiler over days 2 to 4, in µs a new mention, of about 200.

## What paid

| change | its part before | after | runs |
| --- | --- | --- | --- |
| the lexicon hears only of names that come or go, and a name is split into words once, not three times | the query index's stages: 36.3 | 25.5, 25.0, 25.9 | one and three |
| a mention attaches without unpacking the entity's units | 4.6, 4.8, 4.1 | 3.2, 3.5, 2.8 | three pairs |
| scoring asks an entity's sum before it unpacks a collapsed unit | 1.7, 1.8, 1.4 | 1.1, 1.2, 1.2 | three pairs |
| a stage's written rows lie in chunks | storing, packing and the collector: 11.2, 11.1 | 8.5, 8.9 | two pairs |

**The lexicon** counted each name's mentions, so that an erased name would go. So every mention decompressed, changed and compressed three or four rows. The name's list is read for each mention anyway,
and now has that count. The lexicon's keys depend on the order of the words, so the list counts each order apart, up to 24 of them. Mentions in further orders are counted in the lexicon, as before.
The news travels with the exchange that crowded names need anyway, so there is no further stage. After six days on 700,000 mentions the lexicon has 28.7 bytes a mention for 35.2, and the lists 11.5 for 9.9.

**Probes that wait for the next epoch** were stored as lists of keys, which stay in the record's files long after they are cleared. Most are all keys of an entity, and are now one mark: 2.1 bytes a mention for 7.7.

Whole runs, in CPU-seconds without the compiler and the collector, one pair each:

| corpus | the load: before | after | its last days: before | after |
| --- | --- | --- | --- | --- |
| 2 million, with the first change only | 188.7 | 181.8 (not side by side) | 12.4, 12.6, 12.4 | 11.5, 11.9, 11.6 |
| 700,000, `--seed 393` | 89.6 | 86.4 | 4.2, 5.8, 4.8, 5.2 | 3.8, 4.3, 4.9, 4.7 |
| 700,000, `--profile skewed --seed 392` | 91.4 | 85.8 | 4.9, 5.3, 5.3, 4.7 | 3.6, 4.4, 4.7, 4.6 |

On both small corpora the second day was slower: 4.6 for 4.5, and 4.4 for 4.1.

From one loaded folder, the changes to inference gave the same score and number of entities after four days. `resolve` wrote the same bytes. Two loads differ a little, presumably since their epochs are cut by the clock.

## What lost

The first six are in the commit "Try faster inner loops, a cache of word pairs, and other read-ahead".

| | before | after |
| --- | --- | --- |
| reading ahead only while the mean gap between wanted blocks is under 700 B; 2 KB; 8 KB; 24 KB | reads of files: 8.9 to 9.4 | 14.8; 12.0; 9.2; 9.2 |
| a cache of 16,384 compared pairs of words | 3.2, 3.5 | 3.6, 3.7 |
| counting candidates in arrays | 2.2, 2.3 | 2.3, 2.0 |
| all of a bag's binary searches in step | 3.0 | 2.9, 3.0 |
| skipping a block's rows in local variables | 4.2, 4.2 | 3.9, 4.0 |
| comparing eight bytes at a time for a patch | 4.7, 4.6 | 5.0, 5.2 |
| storing a sum from two mentions on (one constant) | scoring: 39.0 | 39.5 |

We had guessed that reading ahead copied too much. A system call costs more than the copy. The cache of words halved the comparisons' time, and its look-ups cost as much.
The other loops presumably wait for memory: their time is the first touch of a row. Huge pages saved 5% here, which fits that. A cluster's workers have them already.

## What is left would change results

We timed each scored pair and each sampling of one day of 60,000 mentions. None of these was cut, since each saves 1 to 3%, and they are where wrong merges get undone.

| | how many | µs a new mention | found |
| --- | --- | --- | --- |
| close pairs in the rounds whose merge loses over 100 nats | 5,347 | 3.0 | 1 move |
| close pairs in the rounds whose smaller side has ten mentions or more (many are in the row above) | 1,924 | 2.2 | 1 merge, 3 moves |
| pairs in the rounds with under 0.3 votes | 25,998 | 1.9 | 367 merges |
| sampling and collapsing an entity that has too many units | 622 | 5.9 | 7 splits |
| sampling an entity that a new mention contradicts | 1,427 | 4.9 | 175 splits |

## Bytes at rest

After the load of 2 million, before the mark, a mention took 475 bytes: text 110, entities 106, profiles 71, blocking keys 70, lexicon 27, filings 22, assignments 16, values 14, waiting probes 11, names 10, holders 9.

Stronger compression of text was measured on 100,000 rows and not taken, since a load is short of CPU too, and every file carries its dictionary:

| bytes a mention (µs) | level 3 | 5 | 7 |
| --- | --- | --- | --- |
| a dictionary of 64 KB | **108.4 (1.7)** | 105.3 (4.2) | 101.7 (7.4) |
| 128 KB | 104.4 (2.3) | 98.4 (4.8) | 95.0 (7.6) |
| 256 KB | 101.1 (2.6) | 95.3 (6.1) | 92.2 (11.2) |
