# One commit for all streams, and paced logged reads

## The problem

[Three log writers](log-writers.md) serve only quiet gateways. One with large requests, or over ten a second, still cost ZooKeeper a transaction for each group: 400 to 1,200 a second while hundreds of clients [sent a load](the-full-size.md).
Logged reads went to three gateways, which wrote as fast as ZooKeeper let them. The aim is under 100 transactions a second in all.

## What the writes protect

- **A stream's position is the only word on where its ledger ends.** A bookie with an old disk says "no such entry", and cannot know that it is wrong. The znode also lets a cut ask no gateway, and its version is the fence with which a purge or a repair stops a writer.
- **The trail's znodes give all entries one order,** put a change of users and its entry into one transaction, and hold the copies of erasures and decisions that outlast a salvage.

## Options

Only the last was built.

| | |
| --- | --- |
| Positions in the voters' registers | Those are in memory. After a loss of power the end would have to come from the bookies |
| The end is the furthest of the three copies | Safe only once all three answer, since two may have old disks. A dead node is a dead gateway and often one of its bookies too, so the next cut would wait for it. That breaks promise 5 or promise 1 |
| Logged reads in a stream | It needs a position for each append too, and readers would have to merge it with the other entries |
| Forward all mentions to the three writers | A load's bytes would pass through three cores |
| A token bucket for transactions | It bounds their rate in every case, but holds a lone client that asks in sequence to 20 or 40 requests a second |
| **Forward only the positions, to one gateway that commits them together** | An ingest request still waits for a znode, but no longer adds a transaction |

## The design

A gateway writes its entries to the bookies as before. It then offers the stream, the znode's version and the new position to `PositionWriter`.
That commits all that wait in one transaction, waits for three disks, reads them back, and answers. This is the code that each gateway ran, on a list.
After a failure, or 0.75 s, the gateway makes the same compare-and-set itself, and does so for 10 s. Whichever comes second is refused by the version, finds the position there, and confirms it with a barrier of its own.
So the writer has no state, needs no election, and there may be two. One sealed stream fails a whole group, whose gateways then write for themselves. Decisions are never offered, so none can arrive later than it could before.

The writer pauses for the rest of 25 ms only if a transaction was shared, or another update came meanwhile. Logged reads follow the same rule at one other gateway, with 50 ms, since a write of the trail takes two transactions.
So a lone client waits for nothing. But one gateway that takes all requests looks like a lone client too, and commits as fast as ZooKeeper answers.
Beginning and ending a stream still takes five transactions, for each 32 MB or each pause of 10 s.

`PositionWriterTest` simulates lost and late messages, two writers, sealed streams and unknown outcomes. `ClusterStorageTest` has a lost reply and a late writer on real voters. The case `shared-writers-fail` pauses and kills both gateways under load.

## Measured

`BASE=20000 PACE=10 SPELL=30 INGESTS=150 LOGGED=300 bench/small-epochs/run DIR 12`, in turn on seeds 911 to 913, with no idle search and only the quick compiler. Three nodes shared four cores of a busy machine, so trust the counts most.
"Before" is `a6152dde`. No request failed.

| | before | after |
| --- | --- | --- |
| transactions a second, in the busiest ten seconds | 141, 129, 141 | **65, 80, 76** |
| in all of the first run: for positions; for the trail | 1,616; 1,649 | 800; 678 |
| the voters' CPU seconds | 37.5, 35.8, 36.5 | 31.2, 31.7, 30.3 |
| an ingest request, p50 in ms | 96, 95, 97 | **122, 137, 126** |
| its p99 | 274, 329, 268 | 335, 506, 425 |
| a logged read, p50 | 189, 203, 199 | 154, 174, 151 |

So ingest pays about 30 ms. At twice those rates the cores were full, and slow writes made large groups by themselves: 60 transactions a second before, and 48 after, in one run.
With 4,000 shards, a feed of 100 mentions and 2,000 unlogged queries a second, the busiest ten seconds had 15 a second, and none of 230,930 queries failed.
Hundreds of gateways were only simulated: 1,000 busy streams share under 45 transactions a second. That simulation left out the reading back, with which [500 streams overran the timeout](sending-a-day.md#among-500-nodes).
