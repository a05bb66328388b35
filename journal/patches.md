# Patches: write what changed in a row, not the row

Tiers have since been widened, and a row may be in more pieces: see [fewer bytes a day](fewer-bytes-a-day.md).

**The problem.** On real nodes a day wrote 3.2 KB for each new mention, to each of three copies, and the stage that does so took 40% of the day. A mention
keeps about 0.45 KB. A profile of that stage (`perf record -a`, a one-core AMD EPYC VM, `fc80200`) showed no culprit: 28% idle, 15% making segments, 10% the rest of the executor, 12% the bookie, 9% the VM's
network tunnel, and the remainder in the kernel and BookKeeper's client. All told a byte cost about 70 ns. So only fewer bytes would help.

## Where the bytes came from

We recorded the writes of one shard of 750,000 generated mentions (`DayBench`: a load in 15 epochs, a refit, 16 days of 3%), and compared each row with the one that it replaced.
Bytes for each new mention, on the 16th day, with the directory as it was at `fc80200`:

| | new rows | rows written again | the same as differences |
| --- | --- | --- | --- |
| entities | 31 | 580 | 163 |
| profiles and their branches | 41 | 311 | 59 |
| key index | 9 | 88 | 25 |
| names | 31 | 47 | 20 |

Nine tenths repeated what was stored, and each such byte left a byte of garbage. Compaction then rewrote more than two live bytes to be rid of it.

## The options

| | |
| --- | --- |
| Give each table its own form of update, as RocksDB's merge operators do | The smallest deltas. But four tables with four owners, and compaction would need the model. Not built |
| A patch against the nearest whole row | Two reads at most. But a merge of old layers changes that row under a young patch. Wrong, so not built |
| **A patch against whatever the older layers say** | No merge changes that. Patches are merged by joining their bytes, and no stage knows of them |

We built the last (`7859e8f`). A patch is made when a segment is written, by looking the row up beneath it. What it costs is reads, so a row that is already in three pieces is written whole.

## Replays

A throwaway loop put the recorded writes through the real compactor. The figures are bytes a mention of one copy, the same on any machine. *At rest* is the mean over the days, and *peak* the largest
snapshot with all that the next epoch wrote. The live rows took about 385.

| | written: load | days | at rest | peak |
| --- | --- | --- | --- | --- |
| as it was | 1,413 | 3,316 | 460 | 605 |
| patches, rows in 2 pieces at most | 1,211 | 2,399 | 447 | 571 |
| in 3 | 1,151 | 2,121 | 443 | 582 |
| in 9 | 1,156 | 2,035 | 440 | 566 |
| in 3, with full merges paced by the garbage, from 15% on | 1,084 | 1,898 | 471 | 563 |
| and tiers of six | 1,007 | 1,862 | 482 | 552 |
| and deltas in files of 2.5 MB | 971 | 1,667 | 468 | 518 |
| the same with garbage from 11% on | 1,034 | 1,934 | 453 | 512 |
| tiers of six, files of 8 MB, garbage from 25% on | 917 | 1,526 | 520 | 568 |
| as landed (`eab2591`, but with tiers that also widen with the room), disks half empty | 855 | 1,619 | 461 | 531 |

**Pacing.** Merges used to start at a threshold and then spend their whole budget. One shard would write four times as much as the next, and the nodes idled for the last third of the stage.

**Most garbage was not old rows.** Slices are merged in turn, and a delta that spans all sixteen stays on disk until the last has had its turn. Hence the smaller files. They cost ledgers, so a delta has about four.

**The record is hardly merged any more.** Text never changes, and its merge came in the last epochs of a load, when the disks are fullest, and kept the merged text twice until it had ended and the retention had passed. Thirty-three layers cost a look-up a few microseconds of filters.

**Putting merges off does little.** We expected much from not merging while the disks are empty. Over a load that ends on full disks it saved 5%: the debt is paid at the end. It is kept for loads that end sooner.
Tiers of six made the test of churn find 16 layers, so we have five.

**Smaller patches** (a least saving of 16 bytes, not 48) wrote 3% less and took a tenth more CPU. An entity's patch is three times its news, since parts name the sum's values by rank, and one new value renumbers them. That is not mended.

## Reading

With the writing halved, look-ups are the larger part: 20% of an executor's CPU in a load, and 31% in a day at 3 million mentions a node (async-profiler, `7859e8f`, with merging [starved](room.md#what-we-got-wrong)). Two fifths of that is `pread`, and about a third the filters' cache misses.

Stages ask for keys in ascending order. A table now reads ahead while they come within 8 KB of each other, and goes on from its last place in a block. A stage's writes stay in a list while they ascend. With all files cached (`DayBench`, a million, a shared 32-core Xeon VM),
reading ahead alone gained nothing, and all three took look-ups and packing from 21% of the tasks' CPU to 17%.

Each compressed table has a dictionary, which takes about 100 KB in every process that opens it, and there are now more files. So a process holds equal ones once, and smaller tables
borrow. Two shards of 560,000 mentions had 166 such tables and 144 different dictionaries, and then 80, at the same size on disk.

## On real nodes

Four VMs of one core, 4 GiB and 8 GiB of disk (AMD EPYC), 16 shards, no queries, one run each. Others' work changed between the two commits, the directory above all.

    bench/ladder/client HOSTS --mentions 12000000 --days 5 --queries 0 --no-verify --seed 70     # 10000000 at fc80200

| | `fc80200` | `7859e8f` |
| --- | --- | --- |
| written for each mention in the tenth epoch of the load | 1,700 B | 920 B |
| that epoch, seconds | 85 | 85 |
| a day of 3% at 3 million a node | not run | 58 to 60 s, of which 16 in `Index+WriteSegments` |
| the fullest disk, at about 2.5 million a node | 5,975 MiB, a refit included | 5,536 MiB |
| by the end of a load of 3 million | | 6,360 MiB |

**The load was no faster.** Half the bytes took the stage from about 28 s to 24, which is far less than 70 ns a byte had promised: making patches takes half of the writer's CPU, the new directory's stage is dearer, and each file has its fixed cost.
The days' 880 to 1,270 bytes a mention flatter us, since merging was starved then, and for the same reason the disk went on to 7,000 MiB in the five days. A fifth day took 86 s.
**So 6 GiB at the peak is not shown.** Since that run the directory has lost a third of its names' bytes, the record is not merged, and merging is not starved; we did not load 3 million a node again.
