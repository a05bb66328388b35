# A dozen real nodes, as their users run them

## The questions, written before the runs

1. **12 one-core nodes of 3 million, for 0.4.0 and for 0.5.0 before its speed work.** How long is a day through one `coref ingest --wait`, beside queries and a feed? Which of 20 days in a row are slow, and why? One machine cannot say: its page cache is ample, its packets are free, and its disks do not fill.
2. **32 nodes.** Do lending, and the cluster's cache of replies, gain 5%? Lending needs uneven machines, and ten were too alike. A build that switches each off while a file exists lets the same processes take turns, day by day.
3. **12 nodes again, with the speed work.** The same days; a day during a purge; two nodes destroyed that serve one shard; the same with two copies and a killed distributor; and a day while the nodes double.
4. **140 nodes.** Does a seed get its vote back, and is there a quorum within 30 s of a loss of power on all? The flood of a voter showed on no smaller cluster.
   With 3 million mentions each, they also show what a dozen cannot: a day with mail in two hops and without lending, and a day that loses three nodes, which twelve do not survive.

The second question has [its own entry](deleting-what-does-not-pay.md), and the days on 140 nodes are [with the other large runs](where-the-time-goes.md#140-nodes-after-the-speed-work-of-050).

## The method

Each cluster had 12 nodes with one core, 4 GiB and 8 GiB of disk, 36 million generated mentions (seed 70111), and default settings unless a row says otherwise. [The soak's scripts](../bench/ladder/README.md#a-soak-days-as-an-operator-sends-them) sent days of 1.08 million from two cores, beside 50 queries a second and the feed. Each row is one run.

**A wrong guess** was that the testers' 85 s could be our baseline. These machines ran 0.4.0 in 33 to 44 s, and the same machines were up to half slower an hour later. A fixed loop took 103 to 295 ms on twelve of them at one moment. So only runs at the same time compare, and those are on different machines.

## A day

| build | machines | the load, s | days, s |
| --- | --- | --- | --- |
| 0.4.0 | B | 748 | 35, 33, 37, 36, 38, 39 |
| `c8126c1ce`, before the speed work; at the same time | A | 848 | 75, 49, 54, 47, 77, 50 |
| `67664fb23`, with half of it | C | | 35, 36, 36, 37, 37, 40 |
| 0.4.0 | A | 811 | 41, 44, 40, 40 |
| `cc2e36a40`, with most of it; at about the same time | B | | 40, 44 |
| `aa3f9d65c`, with all of it, beside our 140 nodes | A | 1,117 | 56, 57, 63, 64 |
| **0.4.0** | D | 910 | **52, 37, 37, 37, 44** |
| **`aa3f9d65c`, at the same time** | E | 924 | **43, 43, 40, 53, 92** |

**The speed work has won back most of what the fixes cost, and no more.** A day is about a tenth slower than in 0.4.0, until the disks fill. It now includes the expansions that 0.4.0 put off, and a third copy. In the last two rows the queries took 8 ms at the median and 43 or 44 at p99.
The fifth day of the last row was held back by the disk: 6.5 GB were in use, against 4.3.

### The second day of the last row

| phase | runs | half | 90% | last | tasks | mail | JVM | server | store | client | kernel, network | disk | stolen | idle | why the last was last, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before the first stage | 1 | 1.3 | 1.3 | 1.3 | 0 | 0 | 5 | 37 | 2 | 0 | 20 | 0 | 2 | 34 |  |
| ReadMentions | 2 | 1.8 | 2.1 | 2.6 | 13 | 2 | 17 | 10 | 6 | 0 | 26 | 1 | 5 | 21 | a shared core 0.5 |
| between stages | 57 | 0.8 | 0.8 | 0.8 | 38 | 1 | 10 | 4 | 2 | 0 | 15 | 1 | 1 | 28 |  |
| LookUpKeys | 2 | 0.9 | 1.1 | 1.4 | 42 | 3 | 4 | 4 | 2 | 0 | 13 | 0 | 3 | 29 | more work 0.3 |
| RouteMentions+SendRevisions | 2 | 1.0 | 1.1 | 1.5 | 39 | 3 | 5 | 3 | 2 | 0 | 16 | 3 | 2 | 28 | more work 0.4 |
| InitialClustering | 3 | 3.3 | 4.7 | 5.5 | 46 | 1 | 8 | 2 | 2 | 0 | 9 | 0 | 2 | 30 | more work 0.7 |
| Blocking | 7 | 1.9 | 2.6 | 3.1 | 37 | 2 | 6 | 3 | 1 | 0 | 16 | 1 | 1 | 33 | more work 0.3, a shared core 0.1, waiting 0.1 |
| SelectCandidates | 6 | 1.3 | 1.5 | 1.7 | 27 | 5 | 7 | 2 | 1 | 0 | 17 | 1 | 4 | 35 | a shared core 0.1 |
| SampleSuperEntities | 5 | 0.8 | 1.1 | 1.4 | 38 | 2 | 12 | 2 | 2 | 0 | 19 | 1 | 1 | 22 | more work 0.2, a shared core 0.1 |
| Blocking+EmitIndexDeltas+LogMentions+ReportMoves | 2 | 1.9 | 3.0 | 4.7 | 29 | 3 | 8 | 2 | 7 | 0 | 24 | 4 | 5 | 18 | more work 1.7 |
| UpdateQueryIndex+LogEntities | 2 | 1.8 | 2.7 | 2.9 | 47 | 1 | 5 | 3 | 2 | 0 | 12 | 1 | 2 | 27 | a shared core 0.2 |
| IndexSharedTerms+NoteFormerIds | 2 | 0.8 | 1.1 | 1.2 | 46 | 1 | 4 | 2 | 2 | 0 | 8 | 1 | 1 | 34 | a shared core 0.1 |
| StoreSizes+IndexAllTerms+TrimChangeLog+WriteSegments | 2 | 2.1 | 3.4 | 3.6 | 2 | 3 | 22 | 3 | 9 | 0 | 23 | 0 | 7 | 31 | a shared core 0.2 |
| between epochs | 1 | 1.2 | 1.2 | 1.2 | 1 | 0 | 6 | 18 | 7 | 0 | 21 | 1 | 1 | 45 |  |
| ReadLateMentions | 1 | 0.6 | 0.6 | 0.7 | 43 | 2 | 13 | 3 | 4 | 0 | 18 | 0 | 3 | 15 | a shared core 0.1 |
| SummarizeMentions | 1 | 1.7 | 2.2 | 3.2 | 69 | 2 | 5 | 2 | 2 | 0 | 9 | 0 | 3 | 7 | more work 1.1 |
| ScoreCandidates+SendExpansions | 2 | 2.1 | 2.8 | 3.3 | 49 | 1 | 4 | 2 | 2 | 0 | 9 | 1 | 2 | 30 | more work 0.4, a shared core 0.1 |
| shorter ones | 21 | 1.5 | 2.2 | 2.6 | 28 | 2 | 7 | 6 | 2 | 0 | 13 | 2 | 1 | 39 | a shared core 0.3 |
| **all** | 119 | 26.8 | 35.7 | 42.8 | 34 | 2 | 9 | 5 | 3 | 0 | 16 | 1 | 3 | 28 | more work 5.1, a shared core 1.8, a late start 0.2 |
| meanwhile: sending | 1 | 5.7 | 5.7 | 5.7 | 6 | 2 | 9 | 20 | 5 | 0 | 21 | 0 | 2 | 34 |  |

## Upkeep

| | 0.4.0 | `aa3f9d65c` | must |
| --- | --- | --- | --- |
| a day that is sent a minute after `coref purge`, s | 255, where a usual one took 40 | 140, where a usual one took 60 | 130 |
| one that is sent nine minutes after it | | 62 | |
| the worst of 20 days on 8 GiB, s | 248; the first eight took 33 to 43 | not run to the end | |
| the worst of 20 days on 12 GiB, s | | 94: 1.34 times the median, and 1.7 times the first | 1.3 times |
| a day while 12 more nodes take their shards, s | | 133, after one of 72; then 39, 37, 33 | twice a usual one |

In the day of 140 s the purge had twice found no room, and the disks let only three quarters of the day in. The third copies were then deleted in the middle of its second epoch. Three nodes left as slow within 20 s, and their replay took 23 s. The purge took 29 minutes.
On 8 GiB, `67664fb23` and `c8126c1ce` refused all mentions for minutes after their seventh day. On 12 GiB no mention was refused.

## Faults

| | took | must |
| --- | --- | --- |
| two nodes destroyed that served one shard, after five days | no query failed at a sound node; an epoch after 14 s | 15 s; 60 s |
| the same with `derived-copies=2`, at `459f7a8f2` | [the rebuild ran out of room twice](bugs/disks/rebuild-runs-out-of-room.md), and ended after 36 minutes, once we had added two nodes | it ends |
| the same with that mended, at `73bb1dc4f`, and the distributor killed | it ended after 19.5 minutes, and the successor repeated no finished slice. Meanwhile 6% of the queries failed. No mention was lost | it ends, without beginning again |
| 140 nodes: a seed returns after four minutes | it had its vote again 130 s later | |
| then all lose power | a quorum 9 s after their start, writes after 14, the last failed query after 40, and 69 s without an epoch | 30 s |

Seven gateways of the 140 that had not been asked before gave their status in 2 to 3.5 s, and counted all bookies that were up. Copies were really missing then, so we could not check that count.

**In the eight records that we judged,** of over 600,000 requests, no older epoch followed a newer one, and each of over 27,000 acknowledged mentions was there in time and at the end. Only the rebuilds and the loss of power failed any query at a sound node.

## What stands in the way

**The page cache.** A node has 0.6 to 1.7 GB of it, and a day touches nearly every page of the tables that it reads.

| read from a node's disk in a day, GB | day 1 | 2 | 3 | 4 | 5 | 10 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, on D | 1.3 | 1.0 | 1.5 | 2.0 | 2.7 | | |
| `aa3f9d65c`, on E | 1.3 | 2.3 | 2.9 | 4.2 | 11.5 | | |
| `aa3f9d65c`, on B with 12 GiB | 1.5 | 2.7 | 3.6 | 4.0 | 3.7 | 10.6 | 18.3 |

With twice the nodes, the same corpus took a day in half the time. `c8126c1ce` already read 1.7 to 3.9 GB, so the fixes began this. We have not divided it among the larger index, the daily scan for the holders of amended values, the merges and the earlier prefetch.
`Prefetcher` takes the cache to be as large as the worker's heap, and it is smaller. That is the first thing to try.

**The disk.** [Three copies fill 8 GiB](days-in-a-row.md#what-stands-in-the-way) after four to six days in a row.

**The core.** On a dozen nodes it is idle for only a quarter of the day, and tasks have a third of it. Filling more waits cannot gain much there.
