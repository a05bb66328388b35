# Two copies of derived tables, and a rebuild in one

The automatic switch to two copies is gone: [a third lies in the reserve](a-third-copy-in-the-reserve.md). [Partners were neighbours](scattering-copies.md), so the odds under "Copy sets" held only for random nodes.

**The problem.** A node with 8 GiB of disk should hold 3 million mentions. With the default settings ingest stopped at 2.4 million, so every large run switched [the reserve](room-for-a-rebuild.md) off.
Even then [500 nodes were full after three days](where-the-time-goes.md#pushed-further-the-disks-filled), and their shards kept moving.

**The outcome** is 1.2 to 1.35 KB a mention where there were 1.7 to 1.9, and a third of the reserve. The aim of 1.0 KB is missed. All figures here are from local nodes on a busy 32-core VM, one run each.

## What lay on the disk

We suspected the log, spilled mail and late collection. Four nodes took 2 million mentions and ten days (`01b1a1ec`, seed 6901), with `du` every 10 s.

| MiB on all four | segments | the log and its journal | the rest |
| --- | --- | --- | --- |
| after the load | 3,178 | 180 | 60 |
| after ten days without a pause | 4,812 | 170 | 60 |
| during the idle search that followed | 7,155 | | |
| at rest | 4,331 | | |

**That guess was wrong:** it is all segments, three times 555 bytes a mention. A day adds three times 750. But each idle epoch merged as much as the disks had room for, and what it replaced stayed for 40 s. A day that came then would have been refused.

## The arithmetic

Derived tables are two thirds of a copy. Call that D: 1.1 GB a node at the target. Beside the record, the fixed parts and a day's room, a disk has about 4.5 GB for them.

| at rest | during a rebuild | in D | |
| --- | --- | --- | --- |
| 3 copies | 3 old and 3 new | 6.9 | As it was |
| 2 | 2 old and 2 new | 4.6 | Does not fit |
| 3 | 3 old and 1 new | 4.3 | Fits for no day |
| **2** | **2 old and 1 new** | **3.3** | Chosen |
| 3 | the third copies go first, then 2 old and 1 new | 3.3 | Keeps the margin at rest, but sends as much as before, and leaves no room for a refit |
| 2 or 3 | the old tables go first | 2.6, 3.9 | No queries during a rebuild, and [a salvage needs the old entities](bugs/disks/rebuild-on-a-full-disk.md#given-up) |

A rebuild family by family would have to publish a snapshot between the two, which names lost files. Parity files would keep the margin of two losses for little disk, but would be sent like a third copy. We built neither.

## What we built

- **The plan says how many owners keep derived files,** and the first two are the shard's servers. A node gives up a copy by the old rule, once all keepers have vouched for theirs under one plan. `ReplicaSimulationTest` changes the number at random under all its faults.
- **Two copies only on dense disks.** A small or roomy cluster keeps every promise that it had. The rule goes by the disks' sizes, since free space changes with every epoch. A base counts with the mentions that are still to come: the load below then switched after 0.4 million, and not after 2.9.
- **A rebuild measures the room,** and writes one copy if all would not fit. That copy is the task's own, so nothing is sent. The owners fetch the others after the publication.
- **The reserve is no room for merges.** Garbage was tolerated by the free space including the reserve, so a cluster could refuse mentions and still not merge. Merges now leave the reserve and a day's room alone, but for a quarter of the reserve, or all of it in an idle epoch while mentions are refused.
- **A rebuild waits longer for nodes that are down:** 30 s, and one more for each MB that it would write for a shard, up to four minutes. Two machines that reboot should not cost a rebuild.

## On small disks

    coref generate --mentions 3000000 --days 10 --seed 6902 --out corpus
    PAUSE=12 REST=200 bench/small-disks corpus 2500

Each node stands for a quarter of a real one, with the reserve and the idle search on. The rows had begun to shrink too, by 4%.

| | stands for, million a node | bytes a mention in all copies | fullest disk, MiB of 2,500: at most; afterwards |
| --- | --- | --- | --- |
| the load | 3.0 | 1,223 | 1,241; 959 |
| day 3 | 3.3 | 1,277 | 1,091 |
| day 8 | 3.7 | 1,331 | 1,282; 1,269 |
| day 10 | 3.9 | 1,456 | 1,435 |
| 200 s of rest | 3.9 | 1,377 | 1,640; 1,362 |
| a rebuild | 3.9 | 1,322 | 2,001; 1,313 |

No attempt failed. Days 1 to 8 were each taken in by one epoch. Days 9 and 10 needed two, since the reserve was near, and the idle search did not get a turn, since merges came first.
**So such a disk is full at about 4 million.** The bytes are not flat while days follow without a pause: each adds 1%.

An earlier run on 2,350 MiB refused mentions at the equivalent of 3.5 million a node. It then merged only a sixteenth of its tables a minute, which is why an idle epoch may now take the whole reserve.
We deleted a derived file there. The rebuild wrote 1,211 MiB in one copy beside 1,470 of old tables, and the least free space was 418 MiB. All second copies were there 35 s after the publication. Until then a second server could not load its shards.

## What two copies cost

Six nodes with a million mentions, of which two served the same shards.

| | |
| --- | --- |
| Both were paused for 20 s | Two attempts failed. The day was published 6 s after they woke |
| Both were killed for good | The rebuild began after 150 s, and the day was published after 180. `verify` passed |

The checker ran on six nodes with `derived-copies=2` (seed 6903): a node was killed, paused, cut off, emptied, restored, filled, frozen and damaged, three were lost one after another, all lost power, and every copy of derived files was deleted.
It found no violation in 91,516 requests, and no query failed during a single node's fault. Its faults of two nodes at once were not run with two copies.

A node has up to eight partners. Suppose that each of 1,000 machines fails once a year, and that its copies are made again in eight minutes. Then a partner fails meanwhile about once in eight years (by arithmetic).

## Copy sets

The chance that random simultaneous losses take all copies of some shard, with four shards a node, by arithmetic.

| placement | partners that serve | 3 of 32: derived | 3 of 1,000: derived | 3 of 2,000: derived | 3 of 2,000: the record | 20 of 2,000: the record |
| --- | --- | --- | --- | --- | --- | --- |
| **as it is** | 8 | 59% | 2.4% | 1.2% | 6 in a million | 0.68% |
| fixed groups of five | 4 | 34% | 1.2% | 0.6% | 3 in a million | 0.34% |
| each node in two fixed triples | 4 | 34% | 1.2% | 0.6% | 1 in a million | 0.11% |
| disjoint triples | 2 | 18% | 0.6% | 0.3% | 0.5 in a million | 0.06% |

Fixed sets do lower the chance, and **we did not build them.** They lose as many more shards when they are hit, so the expected loss is the same. And every single failure, which is the common one, would put twice or four times the load on each partner: its tasks, its queries and the copying.
Both planners would also have to keep the sets while nodes join one by one. Losses that are not random are better met by [zones](zones.md), with which a whole rack takes no shard's last copy.

## Shards that kept moving

A node that could not store one file lost the whole shard, to any node that was not full at that moment. Nothing asked whether that node had room for a shard, and the last such node got all of them. It overflowed in turn, and passed them on.

Now a node is full unless one more shard fits beside what it has yet to fetch, and `OverflowRelief` moves only as many shards as the others have room for. The rest stay, with their newest files on substitutes.
The cause was found by reading. The test is in `ReplicaScenariosTest`, and the run on 500 nodes was not repeated.

## The distributor's lists

A shard's stack is bounded by its tiers and sixteen slices, so the lists grow with the shards, and hardly with the mentions. We made up 8,000 shards of 130 files, and 960,000 retained ones.
An epoch's hashes, sums and deltas take 0.12 s of the distributor's CPU. The nodes' lists take 0.7 to 0.9 s, beside the epochs and at most a twentieth of the time. Sizing their maps beforehand gained nothing that we could measure, so nothing was changed.
