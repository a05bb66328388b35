# The service on a stock Spark, and what that costs

**The problem.** With [shifts](shifts.md), Spark scheduled nothing. Scheduling, lineage, retries, speculation and heartbeats were 3,377 lines of ours, on Spark's
private classes, with three private fields overwritten. coref could not run on the Spark that its users have, and any release could have broken it in silence. So this was a requirement,
and not a trade-off. We allowed a day to take 1.5 times as long. [docs/epochs-on-spark.md](../docs/epochs-on-spark.md) describes the result.

**`5a30c39` holds both engines** (`--set engine=shifts`). The shifts were deleted right after it.

## What it costs

@RESULTS@

## The design, and what else we weighed

An early trial (four one-core workers on one machine, no queries) had shown that one Spark job a stage needs no change to the stage interface. It gave the same answers, a day of 390,000 mentions
took 20.2 s against 17.8, a tiny epoch 3 to 4 s against 1, and a lost executor cost 18 to 33 s against 4 to 8. It estimated 110 to 165 s for a day on 1,000 nodes, against 70 to 85.
It set aside, on paper: Spark's barrier mode (one failure restarts all tasks), Flink, Hazelcast Jet, Ignite, Ray and Kafka Streams (no iteration, no placement beside files, or no shuffle).

| question | chosen | in place of |
| --- | --- | --- |
| How do a stage's writes reach later stages? | in the same shuffle as its mail, then cached | state in the executors, which needs a lineage of our own |
| How does a task find its shard? | an RDD whose preferred locations are asked anew for every Spark stage, so a recomputed one does not wait for a dead executor | `makeRDD`, whose locations are fixed |
| A task for each shard, or for each node? | each shard. A node's shards have different second holders, so a lost node's work spreads over four others, which have the files | each node: a quarter of the tasks, but one node would fetch and run all of a lost one's shards. Groups that share both holders are the same as fewer shards |
| Who takes a paused driver's executors? | its successor presses "kill" on the master's page | a master for each term, which an operator's Spark would not have. The message that unregisters an application is private |
| How do nodes of different sizes share one application? | the executors' options name a Java argument file, which each node writes | one heap size for all |
| How do strangers stay off the pages? A master and a worker always serve them | a servlet filter, by `spark.ui.filters` | |

Spark's master asks ZooKeeper for a session of a minute, and that cannot be set. So the voters now grant no more than our own 10 s. Spark's workers and drivers wait 5 to 90 s between attempts
to register, so ours start only once a master is active. A worker that missed a change of master calls the old one for ten minutes; ours notices and restarts.

## Tuning, on eight nodes

Shortly before `914c86f`. Six clusters of eight such VMs ran side by side on one network of 72, one run each, so differences of a tenth mean nothing. A base of 800,000 and 80 queries a second;
the second day of 300,000, and the median of five epochs of 800 mentions.

| | day, s | tiny epoch, s |
| --- | --- | --- |
| 32 shards | 34.7 | 10.7 |
| AES-CTR in place of GCM, as in all rows below | 40.3 | 11.8 |
| one shard, not four, on the driver's node | 41.6 | 10.0 |
| that, and two task slots on each core | 38.0 | 9.6 |
| the driver without the optimizing compiler | 33.1 | 9.5 |
| 8 shards | 29.5 | 5.1 |

**The number of tasks is what counts.** We had suspected the cipher, which was high in the driver's profile, and it made no difference. The driver's node finished last in 22 of a day's 23 stages, but taking
its shards away loads the others by as much. We kept GCM, and dropped the optimizing compiler on one-core nodes, where it was 61 of the driver's 180 CPU-seconds. Fewer shards are the operator's choice:
with one for each node, the loss of a node doubles an epoch.

## What we got wrong

- **We expected 0.1 s a stage,** as in the trial. On these VMs it is half a second and more. We believe that a task's dozen small messages are the cause, each through a tunnel on the same core.
- **Speculation does not make up for a slow node.** With it alone, the slow day on eight nodes took 155 s against 51 on shifts: every stage waited 2 to 3 s before Spark started a copy. Our first
  rule judged nodes between epochs, which is too late. Now two late stages in a row move a node's shards to their other holders.
- **That rule then broke a fault test.** With one holder passed over as slow, a shard went back to the other, whose executors kept dying, and the epoch failed. A slow holder now goes before one that has just lost its executor.
- **Speculation does not rescue a paused executor either,** since the copy has to fetch its inputs from it. Only the heartbeat's timeout does. The trial used 6 s. We use 10: an executor that is given up is killed, and a JVM
  that starts on a busy core must get its first heartbeat out in time, or none would ever join.
- **Spark's retries hide a cause, and take long.** A task that kills its executor ends as another task's failure to fetch; it took four rounds of dead executors. A bug took 18 s for each failure, since the third attempt
  waited 15 s for a holder. A listener now keeps the real cause, and gives the stage up once two executors have met it.
- **`cleanShuffleDependencies` visits every path of the lineage,** and the paths can double with each stage. It stops at an RDD that is marked as persistent, so we mark them first.

## What was lost with the shifts

Executors no longer outlive their driver, and the standby cannot start Spark ahead. With the distributor's and the active master's nodes both paused, the next small epoch was published 44 s later
(`cluster up --nodes 5`, one run, on a shared 32-core VM at a load of 70). Spark's ports answer a stranger with an error where they used to hang up; [deploy.md](../docs/deploy.md#ports-and-security) says what that allows. Each node has a worker of
about 145 MB, and three have a master of 155 MB. The service needs an operator's Spark to be of our minor release; it ran on `pip install pyspark==4.3.0`.
