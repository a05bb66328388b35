# Towards three billion mentions on a thousand nodes

## The questions, written before the runs

1. **64 nodes of 3 million.** Do the store of replicas and the resident workers keep every acknowledged mention through real power losses and a split of the network, under load?
   What do a load, a day and the check cost there, and so what will fit into the 900 core-hours that we have for the full size? One machine can neither lose its page cache nor hold this corpus three times.
2. **About 300 nodes, nearly empty, for a few minutes.** Above 256 nodes this network delays a first packet by seconds. Does a cluster form and publish epochs there?
   A failure to start at 1,000 nodes would cost a quarter of the budget, and no smaller cluster has those delays.
3. **1,000 nodes, once.** Do barriers, connections, voters and recall hold at 3 billion mentions?

   The pool refused that cluster: it lent at most 500 nodes that day. So the same questions go to half of the size, at the same density: 500 nodes, 1.5 billion mentions, days of 50 million, and one name on 5 million.

All figures are single runs. The VMs had one core, 4 GiB for each core and 8 GiB of disk, except where it says otherwise. Their network is a tunnel on the same cores, and their speeds differ severalfold.
Each node was its own client, and `idle-search` and `rebuild-reserve` were off.

## 64 nodes

The five seeds had three cores. `17fa6628` loaded 192 million in 23 minutes, and took 115, 110 and 118 s for three days of 5.76 million. The cluster then went on with `4550fa2b`.

| what was done | what came of it |
| --- | --- |
| All 64 lost power, with a whole day acknowledged and 6% of it published | They served after 33 s, and had the day 110 s later |
| The next two days | 212 and 110 s |
| In one day two nodes lost power, and seven were cut off for 20 s, a voter among them | **389 s.** 0.9% of queries failed. Some shards had all their copies beyond the cut |
| `verify` | Passed on all 232,320,000 mentions. Precision .974, recall .942 |

So nothing was lost, but much time was. These were the causes:

- **One VM was five to ten times slower than the rest.** It left most epochs, and came back to the next with all its shards, since a node's speed was that of its last three stages. The memory had been set for tasks of 100 ms, and here they take a second.
  In the day of 212 s it could not leave, apparently because its partner was out too. Speeds now remember 20 stages, a starved node returns with one shard, and a shard's third owner may run it.
- **The cut of 20 s moved 58 shards.** The placement gave the seven up after 15 s, and planned a third layout when they returned. Disks filled, and tasks waited up to 41 s for files. The grace now grows with a node's bytes, and nodes get their shards back.
- **The candidate that was cut off deposed the sound distributor** once the network healed.
- **A day's last 0.3 to 0.9% came late** from the slow VM, and cost a second epoch of 12 to 20 s, [most of it merges](merges-between-days.md).

The cut was not repeated on real machines after those fixes.

A smaller read-ahead (32 KB for 2,560) on every other node cut its reads from 38 to 22 MB/s, but its busy time only from .58 to .55. We left it as it was.
With 4,000 shards on the 64 nodes, a load of 16 million and a day with three kills worked. We gave the cluster back before that run's `verify` had ended.

### Found by reading, for more than 128 nodes

None of these was measured by itself.

- A sender's window was 64 MB divided by all nodes, which at 1,000 is less than one batch. Each batch would have waited for two hops. It is now divided by a row, and relays send each node one batch at a time.
- Every server would have warmed up with 3,000 queries after the load: about 50,000 rounds a second at the voters, and a connection from each node to every other.
- A gateway that waited 5 ms for a new outline fetched it from one more voter.

## 270 nodes

`c5a76956`, with 500,000 mentions a node. Seeds had four cores, and the six gateways that took the 2,000 queries a second had three. The cluster formed in a minute, and late first packets did no harm that we saw.
A load's epoch cost 440 µs a mention, against 315 on 64 nodes. The last 2% of the surveys held all others up for half a minute, and ingest made 1,200 transactions a second. So clients no longer wait for the last few, and send larger requests when they are many.
A day of 4 million took 28 s, and 58 s with the distributor's node and two others killed and one slowed. No query failed. Two of the 270 sums of `verify` were still missing when we gave the cluster back.

## 500 nodes

This is half of the size that coref is meant for, with the same 3 million generated mentions on each node. One name is on 5 million. It misses our aims for speed.
The virtual machines had one core, 4 GiB for each core, and 8 GiB of disk. The five seeds had four cores, and the six gateways that took the 2,000 queries a second had three. Their network is a tunnel on the same cores, and their speeds differ severalfold.
It is one run of [the ladder](../bench/ladder/README.md), a little before `7fda83f4`, without the idle search and without [the reserve for rebuilds](../docs/deploy.md#how-much-disk). Two machines were lost for good during the load, unplanned.

    bench/ladder/client $HOSTS --mentions 1500000000 --day-mentions 50000000 --hot-name-share 0.00333 --seed 904 --days 3 ...

| | | aim |
| --- | --- | --- |
| loading 1.5 billion mentions, minutes | 37 | 15 |
| two days of 50 million, seconds | 168, 155 | 100 |
| a day in which three nodes are killed, the distributor's among them, and one is slowed tenfold | 230 | |
| 1.09 million queries during those days: p50 and p99 in ms; failed | 16, 152; none | 100; none |
| a feed of 1,200 a second, acknowledged to found: p50 and p99 in seconds | 28, 36 (20 s of feed, beside the end of `verify`) | 6 |
| B-cubed precision, recall | .974, .929 | .97, .92 |
| recall lost to the search, in a sample | .019 | .02 |
| `verify`, on 1.65 billion mentions | passed, in 8 minutes | |

The first try, at `96544b8b`, stopped after ten minutes on [a bug in the index of values](bugs/queries/first-entry-of-a-tail.md). The second used the same VMs.

### The load

Sorting and the surveys took four minutes. An epoch of 154 million then took 127 to 177 s, or 430 to 610 µs of wall time × cores a mention. Two things cost about eight minutes more:

- **Two of the eleven epochs were done again in halves,** and took 321 and 367 s. In each, one task of `UpdateQueryIndexStage` passed its 378 MB, in the last stage but one. The hot name's list is the likely cause, since it has one shard; the log does not name the shard.
- **Two VMs were lost within five seconds,** for a cause that we do not know. Epochs went on without them. Their clients were gone too, so we sent those parts again from other nodes, and their parts of the days as well.

### A day, against the roofline

The second day's epoch took 146 s, for 100,000 mentions a node.

| | seconds | µs a mention on each node |
| --- | --- | --- |
| the roofline | 1.8 | 18 |
| a mean node's tasks | 50 | 500 |
| waiting for two single tasks of `InitialClusteringStage` | 54 | 540 |
| all other waiting: slower nodes, and mail | 42 | 420 |

**So skew is now the largest cost, and smaller runs hid it.** Shard 258 took 46 and 35 s on the two days, nearly all of it CPU, in the stage that follows `SendExpansionsStage`. Shard 689 took 23 s when attaching.
On 64 nodes the slowest tasks of those stages took 2 and 3 s. We take them for very large entities that are taken apart, but did not find out which. Without them the day would have been near 100 s.
Next come the stragglers: even without a heavy task, a stage lasts 1.6 to 2.3 times a mean node's share. Writing segments is down to 10 s.

Barriers, connections and voters held. A voter used a quarter of a core on average, and a whole one while all clients sent at once. ZooKeeper had 400 transactions a second during the load, and 113 during the days.
The check ran on 468 nodes, without the seeds, those that were struck, and the 22 slowest. It does not report the worst false merge.
Recall fell from .942 at 232 million to .929. In a sample, the model's loss grew from .034 to .044, and the search's from .018 to .019.

**The feed missed its aim sixfold.** It lasted only 20 s, and so had two epochs. The first had 840 mentions, and took 66 stages and 23 s; the second took 12 s. We did not see a steady state.

### On paper: 1,000 nodes, and 2,000 with 30 billion

None of this was run. At 1,000 nodes each has the same work, so a day of 100 million should take about 100 s plus its heaviest tasks. If those grow with the corpus, as they did from 64 nodes to 500, that makes about 210 s.
On 2,000 machines, 30 billion are 15 million a node, which needs about 30 GB of disk without the reserve, and five times the memory for the same share of page cache. A day of 100 million is then 50,000 a node, or about 50 s.
What breaks first, in this order:

1. The heaviest task, which would take a quarter of an hour. It has to be divided, or spread over days.
2. A hot name's posting list, which one shard holds.
3. The five voters, since each hears every request of every gateway. Ingest from 2,000 clients at once would need about four cores on each.
4. The distributor's lists of files, and the 34 bits of a short entity id, which 8 billion entities would half fill.

## On one machine

The benchmark on 24 nodes, with seed 4313, in turn and three times each. All runs verified.

| | `17fa6628` | `7fda83f4` |
| --- | --- | --- |
| the load, s | 97.0, 81.0, 80.3 | 67.0, 67.1, 66.0 |
| both days, s | 24.6, 22.8, 23.8 | **25.3, 25.0, 25.2** |
| their CPU, s | 518, 476, 493 | 548, 543, 545 |
| queries' p99, ms | 39, 31, 35 | **55, 50, 53** |

**The days got slower here.** These nodes have no merges to save, and each day now writes the log of changes. The load also ends sooner after its last mentions, which leaves the servers less time to warm up.
That explains only a part. With `--warm-up 30 --no-verify`, the days took 24.5, 23.6 and 21.4 s before, and 41.8, 24.3 and 22.8 s after, with a p99 of 30, 31 and 27 ms against 72, 39 and 40. Other tenants slowed the first pair. We have not found which change costs the rest.
