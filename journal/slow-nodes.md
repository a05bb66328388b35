# Slow nodes get fewer shards

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). A slow node is now passed over for a minute.

[A later entry](taking-over-shards.md) mends the miss below, and shortens the barriers.

**The problem.** Every stage waits for its slowest node. One that runs ten times slower may make a catch-up only 1.3 times as long.
And nodes that are merely twice as slow are common: on real machines with [the new exchange](one-exchange.md) (`d64fbab`), cores waited at barriers for 54% of the
stages' time, and the same one or two nodes ended most stages.

## Two rules, and one that was replaced

**A late task is backed up.** Once half of a stage's tasks are done, one that has taken 1.5 times their median and 0.5 s more is also given to its
shards' second holders, a shard each. A heavy shard is slow there too, so the copy just loses. This rescues one stage, at about twice its usual time.

**Resting** (`d64fbab`): a node that was overtaken twice got no shards for the rest of the epoch. A node that is twice as slow is hardly ever overtaken,
so it did nothing for the common case. We replaced it in `0bd4681` without a run of one against the other.

**Paces.** The driver keeps each node's time for an ordinary shard, relative to the median node's, and the balancing of runners takes that as a cost.
A node that is twice as slow runs two shards, and one that is ten times slower none. Evidence fades, so it is tried again with one. That also
replaced a special rule for cold JVMs.

## Measured

Eight VMs of one core and 4 GiB (AMD EPYC, on busy hosts), one run for each commit:
`coref bench --url ... --total-cores 8 --mentions 1200000 --day-mentions 200000 --days 9 --queries 300 --warm-up 5 --no-verify`.
From the fifth day on, one node's *executor* was stopped for 90 ms of every 100. Its bookie and server were not slowed.

| seconds | the other days, but the cold first | the day on which it turned slow | the following |
| --- | --- | --- | --- |
| `9e26a2e` | 26.0 (22.2-26.5) | **40.4: 1.55 times** | 26.3, 27.7: 1.04 |
| `4ac9eba` | 25.6 (23.5-28.8) | **38.0: 1.48 times** | 24.4: 0.95 |

A node that is known to be slow costs nothing that we can measure, since the faster ones take its shards. **The day on which it turns slow misses the 1.3.** In the first run it kept
shards to the end of that epoch, and nearly every stage paid for a backup. An overtaken task had counted as its time so far divided by its shards, which made a
factor of ten look like two. It now counts in full. We expected that to mend the miss, and the gain is within the noise; we did not find out why. Evidence from before the
change probably fades too slowly.

Not measured: 32 nodes with 96 million mentions, which is what the limit is stated for, and a slow node that is also the distributor's. Nothing replaces a distributor for being slow.

## The barriers

In both runs the cores spent 55% of the stages' time on tasks, 7 to 8% on the exchange, and **38% at barriers, where we aim for 25%**. With four shards a
node, work moves in steps of a quarter, and only to a shard's other holder. And each of 22 stages has 70 to 100 ms in which next to nothing runs.

The exchange took 155 core-seconds in the second run, and sampling (`Gather` and `Own`) 198.
