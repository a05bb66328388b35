# Spark against resident workers on real machines

## The question, written before the run

On one machine resident workers take a day in 58% of Spark's time. There, all nodes are equally fast, a byte between them costs nearly nothing, and a node holds only 100,000 mentions.
Do they still win when the network costs CPU, the machines differ, and each holds 3 million mentions in 4 GiB? And where does the time of a day and of the first load go there?

32 machines are the fewest that have the stragglers and the many-to-many exchange of a large cluster. One machine cannot hold their 96 million mentions three times.

## Both engines

`5c77558f` on 32 VMs with 4 GiB for each core and 8 GiB of disk. The five seeds had two cores and the others one, 37 in all. Their network is a tunnel on the same cores, with a round trip of 4 ms or more.
Their speeds differ up to twofold, and the hosts took 3 to 36% of their time. Sixteen more VMs were the clients, with 320 queries a second. The idle search was off.

    bench/ladder/client $HOSTS --mentions 96000000 --days 3 --hot-name-share 0.00167 --seed 811 --queries 20 --no-verify --part $I --parts 16

One cluster ran three days of 2.88 million on each engine in turn, with a restart of all nodes between them. So each turn has a larger corpus than the one before. This is one run, and no snapshot was verified.

| | resident, after the load | Spark, after a restart | resident, after a restart |
| --- | --- | --- | --- |
| stored at the start, millions | 96 | 105 | 116 |
| the three days, s | 93.5, 86.8, 69.0 | 228.1, 124.3, 105.9 | 169.4, 97.4, 97.4 |
| CPU of all roles for a mention, µs | 452 | 807 | 687 |
| the cores' time at barriers; in the exchange | 41%; 1% | 58%; 6% | 44%; 1% |
| queries' p99 at the worst client, ms; none failed | 116 | 130 | 118 |
| a feed of 600 a second, acknowledged to found: p50, p99 in s | | 18.0, 28.4 | 8.1, 16.8 |
| its epochs after the first, s | | 5.4 to 10.7 | 2.4 to 5.4 |

**Resident workers win here too, by less than on one machine.** Warm days take 69 to 97 s against 106 to 124, and a feed is about twice as fresh. A task is longer here, so Spark's cost for a stage counts for less.
`ec116b9d` is the last commit that has both engines; [then Spark left the service](spark-leaves-the-service.md).

The first day after a restart costs 1.7 to 2 times a warm one, on either engine. [An older run](../bench/results/scale.csv) of `820cea6` had days of 67 s on as many cores, but on other VMs, which answered queries in half the time.

### Where a warm day's time went

| | seconds of 81 |
| --- | --- |
| reading, admitting, summarizing | 9.0 |
| attaching: blocking, selecting, scoring, routing, clustering | 22.9 |
| the first round | 9.3 |
| later rounds, expansions and ids | 7.9 |
| the query index | 14.9 |
| writing and merging segments | 17.1 |

Of a one-core node, the worker had 0.35, the server and the bookie 0.09, the kernel and the tunnel 0.13, the host 0.06, and 0.37 was idle. A node read 15 KB from its disk for each new mention, with 2 GB of page cache for 4.6 GB of segments.

### The load stopped

The first epoch of 6.4 million took 171 s, and the next nine 70 to 86 s each. Before them the clients sorted for up to 280 s, while the nodes idled.
At 75.5 million the load stopped, because of [the room that ingest leaves for a rebuild](room-for-a-rebuild.md#what-it-costs). We took that reserve out of the build to go on, so the load's 2,457 s say nothing.

## A second question, written before its run

The first run showed a load of 380 µs a mention, and days with a third of each core idle. What do the changes made since then gain, together with the store of replicas?
Does a load work with every node as its own client, as it has to at the full size? The machines differ twofold, so only the same 32 can give the comparison.

## The changes did not make it faster

`5cf9bd55` with `segment-store=replicas` and `rebuild-reserve=off`, on the same machines and corpus; one run. Each node also ran its own client, which took 384 MB of heap and a part of its core.
One VM was lost for good before 64 million were in, unplanned, and we do not know why. An empty one replaced it some minutes later, and sent its part again. So four things differ from the first run, and they cannot be told apart.

| | `5c77558f` | `5cf9bd55` |
| --- | --- | --- |
| until the first epoch is published, s | 424 | 234 |
| until 64 million are, s | about 1,170 | 890 |
| the whole load, s | it stopped | 1,591 |
| the three days, s | 93.5, 86.8, 69.0 | **108.9, 100.9, 94.8** |
| bytes written to each copy for a day's mention | 1,121 | **2,246** |
| a warm day's writing and merging, s | 17 | 28 |
| a node's reads from disk during the days, MB/s | 19 | 34 |
| the cores' time at barriers | 41% | 32% |
| ZooKeeper's transactions a second; its znodes | 686; 17,948 | 12; 535 |
| queries at the worst client, p50 and p99 in ms; none failed | 30, 116 | 23, 153 |

`verify` passed on all 104.6 million mentions, in under seven minutes. So the store of replicas lost nothing with that node. B-cubed precision was .973 and recall .945, of which the search lost .016.

**Full disks now cost more than barriers.** With 5.8 of 7.8 GiB in use, compaction tolerates little garbage, and the bytes show that it spent its whole budget of two deltas in every day. With under 2 GB of page cache, its inputs come from the disk.
The days of the first run grew dearer in the same way as its disks filled: 790 bytes a mention on the third day, and 1,890 on the tenth.

**A load's epochs shrink and grow dearer.** Gateways count 10 KiB of free disk for each waiting mention, twice over, so epochs fell from 10 million to 3.3 million.
A mention cost 330 µs of wall time × cores in the third epoch, and 600 in the eighth. Offers took 400 bytes a mention in the second and 1,130 in the eighth, and the edges that gained grew as much.
So more entities merge across epochs. Parts that were out of step may be why; we did not check.

To try next: fewer bytes at rest, merges between the days and not in them, a smaller allowance of disk for a base's mention, and eight shards a node.
