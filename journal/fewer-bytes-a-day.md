# Fewer bytes a day, and no cache

**The problem.** On 300 nodes, writing segments was a third of a day. A new mention wrote 1.6 KB to each of three copies, two thirds of it in
compaction, and on those machines [a byte costs about 70 ns](patches.md). A disk of 8 GiB held 3 million mentions, where we wanted 4.5. And look-ups
read 43 KB for each new mention, so we expected much from keeping hot rows in the executors.

Hardware: a 32-core AMD EPYC VM, busy with other work, all files in the page cache. One run each. Counts of bytes are the same on any machine.

## Where the bytes came from

We recorded each epoch's writes on a shard of 700,000 mentions, and replayed them through the compactor with a throwaway loop and a simulated disk.

    coref generate --mentions 1400000 --days 20 --seed 412 --out corpus
    java -cp 'distributor/target/test-classes:store/target/test-classes:cli/target/jars/*' coref.distributor.DayBench store 100000 corpus/base.ndjson corpus/day{1..20}.ndjson

Bytes of one copy, with the rows of `962b518`. *Written* is for a new mention of days 6 to 20, and *at rest* for a stored mention after the last day. The live rows took 358.

| on empty disks | written | at rest | layers |
| --- | --- | --- | --- |
| as it was: tiers of 5 | 1,730 | 451 | 4.4 |
| half as much garbage again is borne | 1,665 | 481 | 4.5 |
| tiers of 3 | 1,945 | 434 | 3.6 |
| tiers of 9 | 1,422 | 517 | 6.2 |
| tiers of 17 | 1,257 | 494 | 6.9 |
| and a row in up to 8 pieces, not 3 | 1,123 | 475 | 8.0 |

| with 3 million mentions on 8 GiB | written: load | days 1-5 | days 6-20 | at rest |
| --- | --- | --- | --- | --- |
| as it was | 1,348 | 2,061 | 2,140 | 443 |
| `ee408d5` | 1,131 | 758 | 1,133 | 501 |
| the same with the lighter directory (`9540f26`), recorded anew | 940 | 789 | 829 | 414 |
| and tier merges that begin slowly | 885 | 1,158 | 853 | 407 |
| and merges during a refit's review (`3a0b50e`) | 973 | 579 | 885 | 402 |

Days 6 to 20 are the fair figure. The first five fall between two merges.

**Our wrong guess** was that garbage drove the merges, and that old layers should be merged less often than young ones. The limit on garbage hardly mattered, and
narrow tiers were the worst. There were three other causes.

- **Tiers.** Those of five rewrote each byte about twice. And one tiny layer, as a small epoch leaves, made everything above it due at once. A tier now has
  thirteen layers, and is merged only when it has that many.
- **The record was rewritten.** A refit leaves the old generation's assignments in the files of the text, an eighth of their bytes. On a half-full disk that
  began a full merge. Each of the record's files spans all slices, so none was freed until the last: for sixteen days all text was written again, and held twice, to free
  14 bytes a mention. The record now bears 30% of garbage on any disk.
- **Busy rows were written whole every third time,** 235 of a delta's 900 bytes. A row may now have seven steps of patches, if each saves 24 bytes more than the last.

All slices fill their tier in the same epoch, which made two days in twelve write 1.8 KB. Those merges now begin at a fifth of the budget, and the worst such day writes 1.5.
That left more of a load's merges to the first days. So epochs that no mention waits for, those of a refit's review and of the idle search, have a budget of 24 MiB a family whatever they write.

**What it costs.** A stack is twice as deep, and a busy row is read from more blocks. A disk that has room holds an eighth more. So that this does not cost a refit its room,
a refit that waits has compaction use all the room there is, and its three minutes now count from when it began to wait.

## Reading

Twelve days in one process, by the command above; CPU time of the whole process for a new mention, with the rows of `962b518`.

| | µs | share of look-ups | of the segment writer |
| --- | --- | --- | --- |
| as it was | 239 | 18% | 13% |
| `ee408d5` | 236 | 20% | 10% |
| and a Caffeine cache of checked blocks, 100 MB (`98f4fe8`) | 286 | 26% | 12% |
| the same with 500 MB | 297 | 25% | 11% |

**The cache lost,** and we removed it. Stages look keys up in ascending order, so a table is already read as a scan: later counts showed 1.4 reads of 20 KB for a new mention, and 16 blocks opened.
That leaves a cache little to save, and its own work cost more. Cached blocks also survive young collections, which doubled the collector's time. On a node of 4 GiB the cache
would also take its memory from the page cache, which holds the same bytes.

We did not build a packed copy of the sums and the key index. It could save at most their look-ups, 15 µs of about 280 on four local nodes, for some 400 MB a node (estimated).
**So no rows are kept between epochs.** Readers and indexes already were. What each task did anew was to sort the layers by table, which is now done for the tables that it reads
(1.2 µs to 0.4), and to estimate garbage, which now takes one sample of slices that lie in the same layers (2.4 to 1.5).

**Filters in key order.** A new mention makes about 160 probes of filters. A filter's line is now chosen by the key's position and not its hash, so ascending look-ups read it
from front to back. The writer falls back on the hash if the keys are too uneven, as for a tenth of the probes. Twice the layers then cost the same time as before, and no less.

**In CPU on one machine all this is a wash.** The gain is in bytes, which cost little on loopback. We have not measured it apart from others' changes on real nodes, or with a page cache too small for the tables.

## A second look at merges and look-ups

The same two commands with `--seed 1571`, on the same busy VM; one run each.

| bytes of one copy | written: the load | days 1-20 | days 6-20 | at rest after day 20 | a shard's segments |
| --- | --- | --- | --- | --- | --- |
| **as it is** (`4601aba1`) | 1,023 | 863 | 933 | **419** | **132** |
| tiers of 37 for entities and keys too, and all shards draw the same merges (`f8d66feb`) | 861 | 775 | 798 | 501 | 231 |
| and the draws spread evenly over successive epochs (`bd4e187f`) | 850 | 817 | 854 | 452 | 172 |

**Wider tiers lost.** They write a tenth less, but part of that is only put off: the disk holds up to a fifth more, and the manifest up to three quarters more entries. The disk is the tighter limit, so we removed both (`38ec2399`).
The shared draw was meant to keep one node from merging while the others wait for it. Two shards in one process cannot show that, so it is untested.

For CPU we ran the load and ten days, each pair side by side. The figures are the whole process's seconds.

| | without | with | |
| --- | --- | --- | --- |
| a stage keeps its position and one buffer in each layer (`20038f61`) | 493 | 480 | kept |
| a key is hashed once for all filters, sorted messages are touched in batches, and ASCII is folded by a table (`dd9c7d65`, `8a384226`, `bd4d73f3`) | 464 | 452 | kept; the segments are the same, byte for byte |
| a stage makes a row's patch while it has the old row, which saves reading that again (`37c811cc`) | 440 | 442 | removed |

Each gain is under 3%, which one run on this machine cannot tell from noise.

## A denser disk

Four local nodes, each on a disk of its own that stands for 8 GiB at a quarter of the mentions. The figures for a real node are **extrapolated** from that.

    coref generate --mentions 4200000 --seed 413 --out corpus
    bench/small-disks corpus 2350

| stands for, million a node | | seconds | epochs | fullest disk, MiB of 2,323 |
| --- | --- | --- | --- | --- |
| 4.2 | the load (`d633283`) | 379 | 38 | 1,852; then 1,297 |
| 4.3 to 4.7 | days 1 to 4 | 10 to 11 | 1 | 1,463 to 1,586 |
| 4.8, 5.0 | days 5, 6 | 15, 14 | 2, 3 | 1,628, 1,696 |
| 5.2 to 5.5 | days 8 to 10, in an earlier run | 55 to 65 | 5 to 7 | 1,764 to 1,862 |

No attempt failed in either run. Much of this is the lighter directory's doing: the live rows fell from 358 bytes a mention to 305.

**A refit does not fit at that size.** In the earlier run, whose log we read, the one that was due after the load found too little room and was given up, so the old model stayed. We expect refits to fit
up to a little under 4 million. Nor does a cluster that full have the room to rebuild a lost node [promptly](room.md#a-node-lost-on-full-disks).

## What we did not do

**Two copies of derived tables** would save a quarter of the disk, and half of what they send over the network (by arithmetic). We kept three. A node shares shards with up to eight others,
so two failures on 300 nodes would hit both copies about 3% of the time, and on eight nodes most of the time. Each such loss [rebuilds every shard](lost-ledgers.md), which takes about as long as a load. Two nodes that were merely paused
would stop the epochs, and with one node down a single bad block would force the rebuild. The disk is large enough without it. (It was not: [dense disks now have two](two-copies-of-derived-tables.md).)

**A shorter code for patches.** Of their bytes 56% are new content, and one byte for both lengths of an edit would save about 5% (counted, not built).
An entity's patch is still three times its growth, because one new value renumbers the others.

**A family for assignments,** so that a refit's old ones go without touching the text. They stay, at 4% of the disk.
