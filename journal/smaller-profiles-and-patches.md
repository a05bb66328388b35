# Smaller profiles and patches, and why a third of the bytes did not go

**The problem.** On a real node the query index and the writing of segments took 26 s of a day of 80, and a day wrote 730 bytes a mention. The aims were to halve the index's CPU and mail, and to store and write a third less.

**The outcome.** All three were missed. A day writes 8% less, a loaded corpus takes 6% less, the index sends 14% less, and its stages take 9% less CPU. What is left is spread thinly: see [what lost](#what-lost).

## How it was measured

`EpochBuilder` loaded a million mentions into two shards (`generate --hot-name-share 0.02 --seed 8817`), and ran eight days of 3% with a worker's JVM options. The figures are for a new mention of days 3 to 8, without merges between the days. Counts of bytes repeat.
CPU is from one run of both builds side by side, on a shared AMD EPYC VM. With so few shards the keys lie further apart than in a cluster, and the logs have more rows, so a day writes about 85 bytes more than on a real node.

| bytes a mention, before | rows | their bytes | stored after the days | written by a day |
| --- | --- | --- | --- | --- |
| entities | 0.23 | 88 | 128 | 234 |
| the blocking index | 2.3 | 35 | 94 | 139 |
| profiles | 0.23 | 85 | 118 | 133 |
| the mentions' text | 1 | 224 | 108 | 109 |
| lists of names, values and filings | 1.5 | 19 | 48 | 58 |
| assignments, with those of an earlier generation | 1 | 7 | 34 | 21 |
| the lexicon | 1.7 | 24 | 29 | 26 |
| former ids and the ids' histories | 1 | 6 | 23 | 39 |
| all | | | 623 | 815 |

**The roofline.** What a day's mention adds to the live tables is about 450 bytes, so no better patch could save more than 45%. A third would need patches with almost no overhead, or smaller rows.
Compression finds only [13%](resident-tables.md), since most bytes are hashes. The index's CPU is 43 µs. About 11 are the reading of text, and 12 are look-ups and patches. Kernels that know none of the rules need [3 to read](reading-a-mention-once.md#the-roofline).

## Each change by itself

| | stored after the load | written by a day | mail of the index | CPU of its stages, µs |
| --- | --- | --- | --- | --- |
| before | 579 | 815 | 325 | 43.4 |
| 1. Smaller profiles | 550 | 784 | 280 | |
| 2. Shorter patches | | −20 | | |
| 3. Histories without shares | | −9 | | |
| after | 543 | 754 | 280 | 39.7 |

**1. Smaller profiles.** Their rows fell from 85 bytes a mention to 60, and their messages from 189 to 144.

- A third of all terms were days, months and years, each a hash of seven bytes. A date is now held exactly, and one entry of three bytes stands for a day with its month and its year (`Terms`).
- A term that is only sought within one name's list has 45 bits for 54. The commonest name at the full size has some ten million values, so a search meets a chance match once in three million times. That is as often as a search by value alone does among two billion values, with the 53 bits that it keeps. With 37 bits it would be once in 14,000, which we did not accept for another 7% of a row.
- A profile listed the keys of its names, so that new terms went only to lists of names. [The size index](results-by-size.md) already tells the home of its long lists, and now says which are of names. So the list is gone, with its limit of 16 names. The limit now counts only names that have long lists.
- A shown attribute has the place of its term, for one byte. Before, a rival value had the home parse the shown one again, which took 1.1 µs.

About 9,500 searches by name, by value, by date and for similar names gave the same hits and previews in both builds, and cost the same within the noise. Those ran in one process, without a gateway.
`coref bench --mix analysts --query-costs` passed its checks with both builds, but could not compare them on a machine with a load of 40 to 150. The mix took 1.67 and 1.82 ms of CPU before, and 2.47 and 1.62 after. It followed how many calls were batched, also for look-ups that nothing had changed.

**2. Shorter patches.** An edit took 2.6 bytes beside its new ones. The usual edits now take one, as in VCDIFF, and the index of the old row is built only when it is needed. An entity's patch fell from 257 bytes to 232, and a profile's from 83 to 74. In a loop by itself a patch is made and applied about a quarter faster, but a day's profile shows no clear gain.
We had expected a quarter of the bytes. But two thirds of a patch are new bytes.

**3. Histories without shares.** An id whose mentions have only ever arrived has one share for each view, which follows from the views' sizes. Its row now leaves them out.

The small day of `WorkCountsTest` writes 6% *more* since 2 and 3. We take that for a merge of young segments that now falls on that day: six days on a corpus of its size wrote 2% less.

**4. The query index is prefetched when its turn comes.** On real nodes a day [read 3.7 GB](where-the-time-goes.md) for tables of 1.15. All were asked for at the first stage, and read twice so that they would stay. But the index's half is needed a minute later, does not fit into the cache beside the search's half, and those machines page out what nobody has touched for 60 s.
It is now asked for when `EmitIndexDeltasStage` begins, and read once. The holders of values and an old generation's assignments are left out. **This is reasoned, and was not measured here,** where the cache cannot be limited. Ten real nodes then read 1.1 GB a day for 2.3, but with other changes too, among them that copies are written past the cache.

## What lost

| | |
| --- | --- |
| Other rules for reading ahead | A day reads 34 KB a mention in 2 calls, and half of that is blocks that it opens. A call costs 1.1 µs and a KB 0.1. Of 13 other rules, replayed on the same look-ups, none was cheaper than today's 5.6 µs. Reading only the wanted blocks takes 18 calls, and 21 µs |
| A tighter loop over a block's rows | A look-up in the blocking index took 469 to 510 ns, for 479 to 489. The commit is "Try skipping a block's rows in a loop of its own" |
| A cache of the terms of frequent values | In a loop by itself it found 45% of the attributes, and saved 0.2 µs of 4.8. The values that recur are the cheap ones |
| Entities whose old units keep their bytes | Of a patch's 257 bytes, 97 are old units that name tokens by their position and the mean weight, and 60 are the sum's statistics. We recoded a day's rows. With tokens named by their first bits, and statistics of varying width, patches fall from 232 bytes to 182, and rows by 2%. That is 4% of a day's bytes, and each reader would search and branch more. Bit masks for the units gave 223. Not built |
| Text at Zstandard's level 6; with dictionaries of 256 KB; in blocks of 4 KB | 5 bytes less for 5 µs more; 8 less, of which a day's small files lose 3 to the dictionary; 1 less. Not taken |
| A lexicon that is not compressed | By the profiles it would save a day 2 µs, and a shard a sixth of its work for searches. It would take 9 bytes more, and the disk is the tighter limit. Not built |

Of the rows that a day writes to the blocking index, 29% changed only an entity's rank. Coarser ranks would save up to 36 bytes, and would change results.

## What grows with the corpus

Days of 30,000 took 184 µs a mention on 1 million, and 245 on 6.7 million, in four shards: **1.33 times as much,** for the ratio of 20 million to 3. All files were cached. One run each, side by side.

| µs a mention | 1 million | 6.7 million | |
| --- | --- | --- | --- |
| look-ups | 30 | 62 | They lie further apart, so fewer share a read. That ends at one read for each |
| finding the holders of a value that turns common | 2 | 8 | A scan of 9 bytes for each stored mention, in a day that has such a value |
| estimating garbage | | 5 | Only where merges are considered |

A look-up asks about ten layers after eight days, and a probe of a filter takes about 17 ns. So even the deepest stack that days leave, of 29 layers, adds only some 7 µs by that arithmetic.

**With a page cache far smaller than the tables, the aim of 1.5 cannot hold.** A day's mention opens 17 blocks. For 50,000 on 20 million that is 850,000 reads at random, or several sweeps of 7 GB. That was not run.

**A hot name is still on one shard.** With 30% of a corpus under one name, such a mention cost that shard about 10 µs and 100 written bytes in a day, and 80 stored bytes, of which 48 are the term index. For a name on 5 million mentions that is 1.5 s a day here, and 400 MB, or as much as another shard.
Dividing only the long lists would need a further round of calls in each search for such a name. Not built.
