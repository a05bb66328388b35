# A lighter directory, and exact names first

**The problem.** [The second design](search-in-one-step.md) was made for 250 searches a second on each node, so it spent work on every mention
to save a step in each search. The target is 2 a second. An outside profile found that the directory took a third of a day's CPU, half
of its bytes written, a third of the disk, and two exchanges. The aim was a third of each cost, and one exchange.

**The outcome.** One exchange, and a third of the CPU in `serve`. Bytes fell only to two fifths written and a half at rest, which is a miss.

Figures are single runs on a 32-core AMD EPYC VM with a load of 40 to 70 from other work. Counts are exact, and CPU times good to about a fifth.
*Before* is the package `answers` of `9540f26^`, and *after* that of `684bc73`, on the same code otherwise.

## What we built

| table | key | holds | written |
| --- | --- | --- | --- |
| profiles | the entity | its size, one spelling and three attributes as text, and counts of its values as 23-bit hashes | mostly as a patch |
| namesakes | a hash of the name | its entities, each with its number of mentions of that name | one short row |
| lexicon | a word, and four letters of another | the name | blind: never read, never deleted |
| term index | a name of over 128 entities, and a value | where on the list to look | blind |

The second exchange existed because a name's entry held things that only the entity's home knew: its size, its card, all its values. Now no table
is made from another. A changed mention tells its entity, its name and the lexicon directly, and the task that receives all that writes the segments.
Namesakes are chosen by their mentions *of that name*, which the name's shard can count by itself. So nothing is filed again when an entity grows.

| | before | after |
| --- | --- | --- |
| `bench/one-day`, 1 million, seed 41: µs for a day's mention, over the 169 without any directory | 73 | **24** |
| the same for a mention of the base, over 115 | 37 | **15** |
| `COREF_JAVA_OPTS=-Dshards=4 bench/directory/run 2000000`: µs for a day's mention, writing included | 52 | 18 |
| bytes of mail | 290 | 178 |
| bytes written, merges included | 390 | 163 |
| bytes at rest, compacted | 116 | 60 |
| as they lie after ten days, on a disk with room | 232 | 109 |
| `coref bench --nodes 4 --mentions 1000000 --queries 40`, seeds 41 and 44: all roles' µs for a day's mention | 614, 639 | 526, 560 |
| its bytes written to each copy, all tables | 1,041, 1,001 | 834, 805 |
| CPU-seconds for the base | 265, 299 | 291 (in three epochs, not two), 274 |
| queries' p99 during the days, ms | 14.6, 14.8 | 14.8, 13.3 |

Those nodes were not pinned and their days were small, so the last row says only that the extra step does no harm here. It says nothing of one-core machines.

## Searches

A search asks the shard of the name, and then the homes of its entities. Only if that finds nobody, or with `similar=true`, does it go on to the lexicon.
From `bench/directory/run 2000000 SKEWED`, with 32 shards in one process (*after* is `398e42e`, on newer segment code):

| | before: µs, steps, requests | after | its entity is on the page: before, after |
| --- | --- | --- | --- |
| a mention's name | 493, 1.4, 3.3 | **22**, 2.0, 2.9 | 90.02%, 90.01% |
| with similar names | the same | 1,465, 4.0, 18.1 | the same |
| with a letter replaced | 330, 1.6, 4.0 | 932, 4.0, 16.2 | 88.37%, 88.38% |
| narrowed by city | 910, 2.2, 9.5 | 236, 2.1, 5.9 | 94.90%, 94.85% |
| the hot name, narrowed by city | 736, 3.0, 27 | 1,440, 3.9, 45 | 4.64 results in both |

Reconciliation put the right entity first in 1,462 and 1,459 of 2,000 rows with properties, and in 1,228 and 1,232 without, at about 3 ms a row
(`bench/analysts URL CORPUS reconcile`, 300,000 mentions, seed 43).

**What it costs.**

- A misspelt name takes four steps, and three times the CPU. The lexicon has no entry by a word's last letters any more, which nearly halves it. A search scans
  the whole word instead, and if that is too common, tries each of the 160 typos in the other word's first three letters.
- Through the API, a record with a typo is hidden behind an exact namesake unless `similar=true` is sent. Our own pages and clients send it.
- A name of over 128 entities is narrowed by the values of the mentions with that name, since the name's shard hears of no others. The brute-force test found that
  at once. Such a search therefore always tries similar names too, and checks every entity that meets any one rare condition. A value that an entity has only under an unlike name can still be missed.
- It also checks the first 128 entities at their homes, so on a small cluster it does ask every shard. That number does not grow with the cluster.
- A surname alone shows the largest bearers of 32 of its names, where it ranked up to 2,048.
- The lexicon and the term index keep what has been revised away, until the next rebuild. No answer shows it.

## What else we tried

Each was a few changed lines in the four-shard trial, and was not committed.

| | µs | bytes written | at rest, compacted |
| --- | --- | --- | --- |
| as built | 18 | 163 | 60 |
| look a name up in the lexicon before writing it | 22 | 107 | 60 |
| 96 values in a profile, not 256; the rest in rows of their own | 19 | 167 | 60 |
| store no values at all, so that nothing can be narrowed | 18 | 189 | 43 |

Bytes written depend on which merges fall within the ten days, as the last row shows. Looking first is the choice if disks' bandwidth ever matters more than CPU.

**Our wrong guess** was that most of a day's mentions add nothing to their entity, so that almost nothing need be written. In the generator's register 48% bring
their entity a new name, and 98% a new value: 4.6 of their 7.5. So we made each write small, and the lexicon's blind, instead of looking for writes to skip.

**Why values are still stored.** Reading them from the mentions when asked would save 17 bytes a mention, and reach the aim for the disk, but no CPU that we could measure. Mentions lie at the shards
of their ids, so narrowing a name of 100 entities could ask a thousand shards. Large entities would need an index all the same, and filling it when an entity
becomes large takes two more exchanges. The model's summary is no substitute: it drops the values that are too common to be evidence. We did not build either.

**At scale the term index grows.** It takes about 25 bytes for each mention of a name that has one (2.5 bytes a mention with a tenth of the corpus on one name). On 2 million ordinary mentions no name has.
We have not measured what share does at a billion.
