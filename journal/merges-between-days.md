# Merges between the days, and reading only what a day needs

**The problem.** On 64 real nodes with 3 million mentions each, a day took 110 to 118 s at `17fa6628`. Its profiles and logs showed four causes besides the search itself.

| | |
| --- | --- |
| Merges | A day wrote 2,000 to 2,400 bytes a mention to each copy, of which 700 were its own. That stage took 30 s |
| The estimate of garbage | It reads from every file. Threads spent nearly as long in it as in filling the day's own files |
| A second epoch | On two days of three, the last 0.3 to 0.9% of the mentions passed for a steady feed. They cost 14 and 22 s |
| Reads from the disk | They were a third of the other tasks' wall time. The page cache is smaller than a node's own shards |

**The outcome** is half to a third of the bytes written, a third fewer read, and 1 to 5% less CPU. The search's own CPU is [as flat as before](less-work-in-a-day.md): about 160 µs a mention, against a roofline of 18.

## The method

Unless said otherwise, a throwaway loop like `DayBench` ran days of 45,000 on one thread with a worker's options, on 1.5 million stored mentions (seed 5301). Up to four variants ran side by side on a busy AMD EPYC VM, and changed cores every 0.4 s.
Times are CPU times without the compiler, in µs a new mention. The files were dropped from the page cache before each day. For a *short cache* they were also dropped before the last two stages. Each figure is of one run.

## Where merges are made

**A day makes none,** unless a tier has 25 layers, or nearly full disks hold 22% of garbage. Only then does it estimate garbage. The first three days wrote 665, 652 and 650 bytes a mention, where they had written 1,831, 2,149 and 2,583.
On the real nodes that alone took a warm day's epoch from 89 s to 81. The other changes below were not timed there one by one.

**Our first design left the merges to ordinary epochs without mentions.** The real nodes showed two faults, which one process had not.

- Such an epoch also ran the probes that the day had put off. It took 39 s, was not settled, and the next day waited for it. It now has four stages and no search. A mention ends it even while it writes, and its blobs are discarded like a failed attempt's. On three local nodes that took 0.2 s.
- A small epoch after a day made 4 GB of merges. Two old rules force that: one for a tier of 17 layers, and one for disks with under 15% of room. We did not find out which it was. For an epoch with mentions they now begin at 29 layers, and at 5%.

Ten merging epochs took the store from 527 to 440 bytes a mention, and its derived tables from 19 layers to 2. So a load is now followed by them too. On the way the store grew to 550, since a file stays until its last slice is merged.
That is worse for the record, whose files span all slices. A tier of it is now begun only with the room to end it. We saw that danger by reading, and not in a run.

**What it costs.** Days that follow each other without a pause add their whole deltas to the disk: 0.2 GB a day on such a node. Since a day needs no room for merges, gateways now count 8 KiB for a waiting mention, and not 10.

## One epoch for a day

The rate that counts as a steady feed grew with the shards, to 62,500 mentions in 0.2 s at 4,000 of them. A day's first and last clients are far below that. It now follows the feed that ran during the last epoch.
A feed that begins together with a day can therefore delay its cut by up to 32 s.

## Fewer reads

| change | before | after |
| --- | --- | --- |
| A filter of 18 bits a key for the mentions' text, and not 11: bytes from the disk while admitting | 3,294 | 855 |
| Patches are made by the stage that changes the row: a day's bytes from the disk, with a short cache | 30,300 | 19,600 |
| the last stage's wall time | 25 | 14 |
| the whole day's CPU | 190 | **194** |
| A long list is updated in the order of its rows: ms of the slowest task, with 170,000 mentions of one name in a day | 1,839; 1,101 | 1,285; 709 |

Each new mention is looked for in every layer, so one in seven read a block by a false positive, and the kernel read ahead the rest. The tighter filter takes 0.9 bytes a mention. Tighter filters for all tables took about 8 more, and gained nothing that we could measure.

[Early patches had lost before](fewer-bytes-a-day.md#a-second-look-at-merges-and-look-ups), with everything in the cache. Here too the whole day's wall time is the same, since this disk is fast. We kept them for the real nodes, where those reads took two fifths of the time in which a day's files were filled.

The last row is of `--mentions 2500000 --hot-name-share 0.85 --giant-share 0.045` on 64 shards, and stands for the hot name of 3 billion mentions. **That task is still not divided,** and takes about three times an ordinary shard's. No other task of that day took over 350 ms.
The 1,700 largest entities of 60 million mentions gave expansions of up to 670 ms.

## All changes together

`17fa6628` against these and the other changes of that day, side by side with a short cache and ample disk: a million stored mentions, five days, three runs. All gave the same score.

| | ordinary, seed 5311: before | after | skewed, seed 5312: before | after |
| --- | --- | --- | --- | --- |
| CPU of days 3 to 5 | 168, 178, 167 | 160, 173, 160 | 165, 174, 167 | 161, 172, 159 |
| bytes written on day 1; on day 5 | 653; 1,381 | 676; 669 | 597; 1,131 | 619; 636 |
| bytes from the disk on day 5 | 24,400 | 14,900 | 24,700 | 16,100 |

The log of changed mentions, which is new, accounts for about 20 of the bytes written.

## What lost

**Our own reading ahead** ("Read ahead within a table only"). We believed that the kernel's 8 MB filled the cache with tables that no stage wants. So we switched it off by `posix_fadvise`, and asked for what an ascending reader would need next.
But a day touches most pages of nearly every table. It read 2% less for 7% more CPU. With stricter rules it read 16% less, for 12% more CPU and a fifth more wall time.

**Other options for the JVM.** A young generation of 24 MB, the default inlining, and no huge pages took 161, 170 and 150 against 152, on fixed cores.

**[The stricter pairing of a base](a-base-of-1000-parts.md), in a day.** It sent 12% less mail, but five days left 278 more entities, and 0.1% less of their gain. With the rounds alone: 5% less, and 162 more. Joins of old entities are where the quality gate is tightest, so we left it.

## Not done

- The first day after a load still compiles: on three local nodes its epoch took 31 s, and the second day's 17.
- Copies that a node only keeps for others, and spilled mail, still pass through the page cache.
- **`cold-start-under-overload` is still at its limit:** one run held with 120 s, and one failed. A quarter of the starts' CPU loads classes, and a quarter compiles. With `-XX:CompileThresholdScaling=5` it held with 111 s.
  With one class-data archive for all of a node's JVMs it held with **72 s.** That archive has 85 MB, and takes 19 s to make from a list of 11,800 lines. It is valid for one JDK and one set of jars only, so a release cannot bring it. We have not built a way to make it on the user's machine.

## What it costs a steady feed

A small epoch now exceeds its budget only at 29 layers, so stacks under churn grow deeper. With eight other sequences of lots, `ShardTest`'s churn passed its bound of 24 layers in three, and at `17fa6628` in none. We raised that bound to 36.
Three more of the eight ended early on both versions, since they passed its bound on bytes by up to 1.5%. So that test depends on its lots, which change with every new table.

**The lots are now drawn evenly.** A merge that fits the budget only in part is made with that chance. Independent draws let a shard lose twenty in a row, so its garbage had no firm bound.
Each shard now begins at a random point and adds the golden ratio in each epoch. We ran that churn with 24 sequences of each kind, and looked at all slices in every epoch.

| | independent draws | even draws |
| --- | --- | --- |
| the most bytes, over the live ones | 1.78 to 2.18; ten runs reach 2.00 | 1.72 to 1.97 |
| the deepest slice: median, and worst | 24, 32 | 23, 31 |
| bytes merged, over the live ones | 4.3 to 5.4 | 4.6 to 4.9 |

We had hoped to get the bound of 24 layers back, and did not. The test now takes its bound from the rule: the bottom layer, the 29 at which a tier is merged whatever the budget, and three young ones.
That is 33, on four sequences and all slices. It is no proof, since only one merge an epoch is forced, and several slices could come due together.

## Days without a pause

`rotten-large-row` sends 10,000 revisions at a time to a corpus of 49,000, until a damaged file is merged. That took 37 parts at `17fa6628`, and then did not happen in 80.
Each part counted as a day and put its merges off, and the service was never idle for 50 s. So on ample disks nothing bounded the garbage but the depth of a tier. A day that wrote under 2 MiB a shard did not even owe its merges.

| option | |
| --- | --- |
| A day merges whenever the last one's merges are still owed | It would slow the days that follow a load or an outage, which are those in a hurry |
| It merges once days have written half of the snapshot | A load in several epochs passes that without leaving garbage |
| **It merges once days have replaced as many mentions as the corpus has** | Chosen. It needs no estimate from the files, and days of new mentions are as before |

Every day now owes its merges. The case is unchanged, and holds after 35 parts. The disk gained little there, 109 MiB against 115 after 33 parts, since most of its growth is the replaced revisions, which are kept.
The count is in the distributor's memory, so a new one begins again at 0.
