# Losing a node at peak load

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). Executors no longer outlive their driver, and that entry has the present figures.

**The problem.** On eight one-core nodes under 2,000 queries and 1,040 mentions a second, the independent checker found an epoch
45 s late after a voter's node was cut off (we allow 20), and 97 s late after the distributor's node was lost (we allow 60).

All runs here are on eight VMs of one core and 4 GiB (AMD EPYC), one run each:
`coref bench --url ... --total-cores 8 --mentions N --days 1 --pace 1040`, with a node cut off by a packet filter. The VMs' network is a tunnel on the
same core, and their hosts were busy: up to 18% of a core was stolen. "Late" is the gap between two snapshots, less the gap before it.

## Why a cut stalled the epoch

We reproduced it at `3ee599f`, on a base of 2 million. An epoch that had taken 31 to 36 s took 106. The log showed:

1. After 6 s the executor was given up, and **all 16 stages so far ran again** on every node, as a small epoch had to.
2. The cut-off executor exited after ten failed heartbeats. When the cut healed, a new process joined, **took its shards back cold**, and
   held up every stage. It was exempt from being rested for its first 40.
3. The next epoch then had 115,000 mentions.

[The new exchange](one-exchange.md) mends the first. For the second, silence no longer ends an executor: the driver passes over it after 3.5 s and
uses it again when it is heard (`Heartbeats`). One that does start cold gets [few shards](slow-nodes.md).

At `b3025bc`, on a base of 200,000, a voter's node cut off for 25 s made the epoch **12 s late**. At `e03a142`, on 100,000, it was 13 s.
In a large epoch, of 200,000 mentions under 300 queries a second (`4ac9eba`, the last day of [this run](slow-nodes.md#measured)), a node with seven shards was cut off 17 s into the
day. The day took 39.1 s in place of 25.6.

## The distributor

| | base | fault until published | late | |
| --- | --- | --- | --- | --- |
| executors outlive their driver; the next in line has started Spark (`b3025bc`) | 200,000 | 93 s | 85 s | the executors took 10 s to join, and the epoch 71 s |
| only threads that compute are niced; the standby opens the storage too (`47b98e3`) | 100,000 | 58 s | **52 s** | 5 s and 35 s |
| the standby also rehearses (`afc346a`) | 100,000 | 54 s | 51 s | 2 s and 30 s, for a sixth more mentions |
| no rehearsal; nice 5 in place of 10 (`e03a142`) | 100,000 | 70 s | **66 s: a miss** | 8 s and 50 s |

In the second and third the node also led ZooKeeper, and the election alone took 14 s. The last three clusters were four to six minutes old.

**We had blamed cold executors, and keeping them warm gained little.** It is worth having: Spark's executor can be stopped and another started in the
same JVM, once no task of the old one is left. But the new one's threads inherited the old priority, and that was the larger cause.

## Priorities

To let queries go first, an executor had lowered *all* its threads to nice 10. An epoch of 24,000 mentions took 4 s without queries and 21 s with them, although
nodes were often a third idle. A stage passes through a dozen threads that do next to nothing: network, dispatcher, block server. Behind a busy server each woke late.

We tried it by hand on the running cluster (`b3025bc`), with `renice` on every thread but the tasks' and the optimizing compiler's:

| | nice 10 | nice 0 | nice 10 again |
| --- | --- | --- | --- |
| an epoch | 16.6, 12.7 s | 7.2, 7.4, 7.7, 8.4, 6.8, 6.4, 5.9, 5.1 s | 8.8, 9.3, 10.6 s |
| its exchange, all cores together | 22.6, 21.1 s | 5.1 to 7.5 s | 16.1, 17.7, 17.7 s |

The cluster was still warming up, which is why the first column is above the last. Since `3135b04` only tasks, the epoch's own thread, the optimizing
compiler and the garbage collector give way. We did not measure what that does to the queries' p99.

At nice 10 an overload of queries could also leave the tasks 2 to 3% of a core, and a day then made no progress. Since `e03a142` the levels are 5 for the executor and 3 for the distributor.

## The rehearsal, which lost

A new driver takes a quarter of its core for over a minute, and its node's executor gets 5 to 15%. So we had the standby start an
executor of its own and run 200 empty stages. It saved a few seconds, no more than two runs differ. It took 70 s on a busy core, and the next standby began
it just as the cluster was catching up. It also needed one more port. Removed in `9e26a2e`.

That verdict rests on one run, and may have been hasty. In the next run without it, joining took 8 s and the first three stages 22 s.

What is left is 10 to 14 s for the session, and an epoch that holds 40 s of mentions and runs on seven nodes, one of them busy with a cold driver.
**The 60 s are not reliably met:** once 52, once 66. Next we would try the rehearsal again, at a low priority and only in a calm cluster, and
give the distributor's node no shards in its first epoch.

## With shifts

[Shifts](shifts.md) took Spark's scheduler out of an epoch, and with it most of what a new driver had to compile. The same kind of nodes, 2,000 queries a second from a client
that had only one core and was saturated, and one run for each row. Epochs took 5 to 9 s before each fault.

| fault | commit | base, mentions a second | late |
| --- | --- | --- | --- |
| a voter's node paused for 25 s | `da6cf52` | 300,000, 1,040 | 10 s |
| the node of the distributor and of ZooKeeper's leader paused for 45 s | `da6cf52` | 300,000, 1,040 | 36 s |
| a node without a voter killed | `ba56dbd` | 1 million, 1,200 | 3 s, and 8 s when it came back |
| the distributor's node killed, twice | `ba56dbd` | 1 million, 1,200 | 31 s and 31 s |

Of the last two, 10 s were the session, 5 s the executors' joining, 15 to 19 s the epoch, and 2 to 5 s its publication. No executor's process ended.

`ba56dbd` also has the standby open its connections' event loop, lowers the new distributor's optimizing compiler to nice 10, and gives its node only those shards
that no other can run. We did not time these apart. We did not try the rehearsal again: it could shorten only the 5 s and part of the epoch.

**These clusters had room.** Where queries leave the executors so little that an epoch takes 30 s, the checker saw no snapshot for over 90 s after the
distributor was killed (`a4f380b`). The epoch that is done again then has twice the mentions, on seven nodes. We have not measured that case since.
