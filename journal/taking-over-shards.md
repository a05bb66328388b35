# Free cores take over shards

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). Spark's delay scheduling and speculation do this now. `bench/barriers` is last in `5a30c39`.

**The problem.** Most of the time at barriers is imbalance: [a fifth of an epoch or more](shifts.md#what-the-waiting-was) on eight nodes. For one shard, nodes
differed by up to 3.4 times over an epoch, and which was last changed from stage to stage: a compiler, a collection, a bookie or a burst of
queries takes the core. [Paces](slow-nodes.md) follow only what lasts. And the more nodes, the unluckier the last.

## The design

A task that has run for 60 ms says when it begins each further shard. A core that is free takes a shard that another task has yet to begin, if it
holds that shard too and would be done sooner (`Relief`). The other task is told to leave it out. If that comes too late both run it, which changes nothing.
Backing up a late task is now the second rule of the same class.

We did not make each shard a task, to be dealt as cores come free. Every task would read four times as many blocks in every stage, to help in some.
Nor does a shard go to the node with its third copy, which is another one for each segment.

**Moving a shard has to be cheap, and at first it was not.** Mail was filed by the task that was to read it, so a shard that moved fetched its three
neighbours' mail as well. With `c96fa3a` the exchange in the epoch of a load rose from 9.7 to 14.4 s. Three changes brought it to 7.8:

- Mail is filed by shard, and a task's shards follow one another, so that they are still one block.
- A shard stays with its last runner as far as the balance allows, and each stage files its mail for the runners of that moment.
- Taking over is charged for the writes that the other node would have to fetch. (Compression came at the same time.)

## Measured

On eight real nodes, barriers in a day of 240,000 fell from 24-31% to **14-24%** ([the runs](shifts.md#measured)). A run that we cut short (`dfdede9`) had 29% in its first
day, and days of 30,000 have 22 to 34%, so we are not safely inside the 25%. None of these runs had queries; beside 2,000 a second, epochs of 10,000 or so had about 50%. The first epoch of a load stays at 35%, of which 15 to 20 points are the fit, on one core.

Larger clusters we only **simulated**: the real distributor, and nodes that let time pass, with speeds that differ by a fifth between nodes and an eighth between tasks and
between shards. A stage is a second of work, and every other one has mail for one hop. `bench/barriers NODES SHARDS_A_NODE`, at `ba56dbd`, on a busy 32-core Xeon VM, one run each:

| nodes | at barriers, without taking over | with it | with 8 shards a node | the distributor's CPU, a stage |
| --- | --- | --- | --- | --- |
| 8 | 22% | 18% | | 23 ms |
| 32 | 33% | 24% | 18% | 34 ms |
| 128 | 36% | 29-31% | | 84 ms |
| 300 | 39% | 32-33% | | 160 ms |
| 1,000 | 45% | 45% | | 600 ms |

The second column is with one line of `Relief` taken out. **From 128 nodes on we expect to miss the 25%.** With four shards a node, the one that helps does five. Eight would do better, but
each shard costs an epoch its own ledgers, some 0.4 s on these nodes, so we kept four. At 1,000 the distributor's one thread is the limit: it looked at every shard of
every earlier stage whenever it woke, and no longer does. The largest part of what is left is naming a million blocks in each stage of one hop. Sending is not counted.

Two refinements gained nothing on 128 and 300 simulated nodes, and were never committed: following paces in steps of 7% in place of 20, and running last the shard whose other holder has least to do.

## A node that turns slow

[The miss](slow-nodes.md#measured) was in the paces, by our arithmetic: three seconds of evidence from before the change outweighed a dozen stages after it. Now a node that is 2.5 times
slower than its pace, twice in a row, is judged by that alone. The same eight nodes, `6a03374`, days of 240,000, one executor stopped for 90 ms of every 100:

| | the two days before | the day on which it turned slow | the next |
| --- | --- | --- | --- |
| the epoch | 16.0, 16.5 s | 16.9 s: **1.04 times** | 18.0 s: 1.11 |
| the whole `coref ingest --wait` | 23.1, 25.3 s | 25.9 s | 27.4 s |

It had no shards after the second stage. It turned slow between two epochs, its bookie and server were not slowed, and this is one run on 8 nodes, where the limit is stated for 32.

A task's time outside its shards now counts too, when it is more than twice the usual. So a node with a bad link loses its shards. With a fifth of one node's
outgoing packets lost, under 2,000 queries and 1,040 mentions a second (`da6cf52`), epochs took 4 to 9 s where they had taken 5. The checker, with loss of its own making, had seen them 70 s late.

## Busy nodes that are taken for silent

We did not find the cause; a long collection at a low priority is our guess. A false alarm is now cheap: when the executor is heard again, the work that was
repeating its shards is called off. Before, that ran to its end.
