# The service on a stock Spark, and what that costs

**The problem.** With [shifts](shifts.md), Spark scheduled nothing. Scheduling, lineage, retries, speculation and heartbeats were 3,377 lines of ours, on Spark's
private classes, with three private fields overwritten. coref could not run on the Spark that its users have, and any release could have broken it in silence. So this was a requirement,
and not a trade-off. We allowed a day to take 1.5 times as long. `docs/epochs-on-spark.md` of `5c77558f` describes the result. Spark has since [left the service](spark-leaves-the-service.md).

**`5a30c39` holds both engines** (`--set engine=shifts`). The shifts were deleted right after it.

## What it costs

**A day takes 1.9 times as long on 128 nodes, which misses the 1.5, and 1.45 to 1.6 times on eight, which is at the limit.** A paused node misses the aim of 20 s too.

The machines were VMs of one core and 4 GiB (AMD EPYC), whose network is a tunnel on the same core. There were four shards and 10 queries a second for each node, and one run of each.
The bases are **small**, to fit the time that we had: 125,000 and 400,000 mentions a node, where the target is 3 million. Spark's cost is mostly fixed, so a larger day would show a smaller ratio; we did not measure one.
Times are in seconds, and misses are in bold.

    bench/ladder/node DIR RESULTS HOST HOSTS --cores 1 --set engine=shifts       # or without it
    bench/ladder/client HOSTS --mentions 16000000 --seed 142 --no-verify --part I --parts 16 --queries 80 --day-mentions 12800 --days 4
    bench/ladder/client ... --day-mentions 7680000 --days 6
    bench/ladder/strike DIR HOST MENTIONS pause 15                                # or kill 15, or slow

**128 nodes** (`5a30c39`; the same machines in turn; the five seeds had four cores, of which the executor used one).

| | shifts | stock Spark |
| --- | --- | --- |
| the base of 16 million, from cold | 171 | 277 |
| a day of 7.68 million: days 3, 5 and 6 | 40.5, 38.5, 47.2 | **72.2, 88.4, 80.2** |
| a tiny epoch, of 12,800 mentions | 3.6, 3.5, 3.4 | 27.0, 20.5, 20.2 |
| a day with a node paused for 25 s; late against the mean day | 47.1; 5 | 105.2; **25** (33 against the day before) |
| a day with a node killed; late | 46.9; 5 | 95.2; 15 |
| a slow node | not measured | not measured |

On stock Spark, at the 14 of 16 clients that reported, none of 594,000 queries failed or was wrong, and p99 was 42 to 151 ms. We stopped the shifts' clients before they had reported theirs. An empty stage took 0.25 s, and one with a little mail 0.6 to 1 s.
Day 2 is left out (40.5 and 89.0 s): on stock Spark it waited for an epoch of the day before.

We made a mistake in this run. The tiny days had 5,731 ids that the large days lack, so the service rightly held that many more mentions than the scripts expected. Each day was therefore timed until a snapshot held it,
settled or not, and **the slow node's script ended as soon as it began**, on both engines.

A second try was too small, and ran out of machine time. We had expected a base of 4 million and days of 3.84 million (seed 161, eight clients) to take half as long as the above. On stock Spark, from cold,
the base took 234 s and the first day 110. The second day had not settled after 167 s, when we had to stop: before the slow day, and before the shifts' turn. At this size a smaller corpus saves hardly any time.

**8 nodes** (`5a30c39`; the same machines in turn, alone on their network with one client; a base of 800,000, seed 151).

    bench/ladder/client HOSTS --mentions 800000 --seed 151 --no-verify --queries 80 --day-mentions 400000 --days 2
    bench/ladder/client ... --day-mentions 1000 --days 4
    bench/ladder/client ... --day-mentions 402000 --days 4     # the second with `strike slow`, the fourth with `strike kill 12`

| | shifts | stock Spark | ratio |
| --- | --- | --- | --- |
| the base, from cold | 61.7 | 94.3 | 1.53 |
| a day of 400,000: days 2, 3 and 5 | 16.4, 16.4, 19.1 | 26.5, 23.8, 27.7 | **1.62**, 1.45, 1.45 |
| 1,000 mentions, until settled | 2.9, 3.2, 2.4, 3.7 | 11.4, 12.6, 9.2, 13.0 | 3.8 |
| a day with a node ten times slower; late against the mean day | 33.4; 16 | 53.1; 27 | 1.59 |
| a day with a node killed; late | 28.6; 11 | 42.3; 16 | 1.48 |
| queries' p99 in days 1 and 2, ms | 55 | 34 | |
| queries' p99 in days 3 to 6, and those that failed | 182; 4 of 7,809 | 177; 5 of 11,764 | |
| CPU of all roles for a mention of days 3 to 6, µs | 222 | 286 | 1.29 |

Day 1 is left out (31.1 and 49.0 s): it took two epochs, on JVMs that were still cold. Both days with a fault needed a second epoch to settle, on both engines; on stock Spark it was 9 to 10 s of the delay. The killed node was no voter. No answer was wrong.
A slow node now makes a day twice as long, on either engine. With speculation alone it was 2.6 times, in the table below.

**8 nodes, earlier** (shortly before `914c86f`, so without the rule for slow nodes and two smaller savings; a base of 3.2 million, seed 141). The two clusters ran side by side on different machines. From about the third day, 54 more machines shared their network.

| | shifts | stock Spark |
| --- | --- | --- |
| the base, from cold, with its refit | 292 | 438 |
| a day of 600,000 | 31.8, 32.8, 41.0, 37.6 | **52.9, 53.3, 56.8, 60.1** |
| queries' p99 in the first two, ms | 64 | 52 |
| a day with a node ten times slower | 51.1 | 154.7 |
| a day with a node paused for 25 s; late against days 3 and 4 | 67.6; **28** | 104.6; **46** |

**A slow node on 128 remains unmeasured.** What would win the time back is [fewer stages, and cheaper ones](cheaper-stages.md).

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
- **A running application does need its master.** Spark removes a silent executor only after the master has agreed to kill it, and asks once. The independent checker cut off the active master's node, and epochs of 6 s
  took 57 to 132. An executor now exits after 10 failed heartbeats, not 60, and a distributor resigns if one has been silent for 30 s and is still there. That bounds the delay, and still misses the aim.
- **A master can stay in recovery for good.** We paused all three for 38 s, and the distributor resigned meanwhile. The old master woke and deleted the application's znode, and the new one threw when it did the same. No executor
  was ever started again. A master now exits after 16 s in recovery. The race did not come back in one more try, so that remedy has only a unit test.
- **A master that wakes from a pause can register one driver twice.** Executors that were started later had the second id, and the driver refused them every block. That looked like a fault of all nodes, such as full disks,
  so the distributor would have stayed for 15 minutes. It now resigns when two stages in a row cannot be fetched. That goes by the text of Spark's error, and the test throws that text: the race itself has been seen once.
- **`cleanShuffleDependencies` visits every path of the lineage,** and the paths can double with each stage. It stops at an RDD that is marked as persistent, so we mark them first.

## What was lost with the shifts

Executors no longer outlive their driver, and the standby cannot start Spark ahead. With the distributor's and the active master's nodes both paused, the next small epoch was published 44 s later
(`cluster up --nodes 5`, one run, on a shared 32-core VM at a load of 70). Spark's ports answer a stranger with an error where they used to hang up; [deploy.md](../docs/deploy.md#ports-and-security) says what that allows. Each node has a worker of
about 145 MB, and three have a master of 155 MB. The service needs an operator's Spark to be of our minor release; it ran on `pip install pyspark==4.3.0`.

## Found in review

- After a pause, the tasks of the failed attempt were never killed. Once their epoch's shuffles were deleted they failed to fetch, and Spark excluded their *healthy* executors for a minute. An epoch now kills its tasks as it ends (`6bc9189`).
- A node whose executors kept dying got its shards back once their other holder had been replaced too. It is now passed over (the same commit).
- `SparkDriverTest`'s paused executor once outlasted the test's 180 s, at a load of 75 on 32 cores, and we have no log of it. Probably the stage took so long that Spark had killed the paused process. The test now says so if that happens, and still fails.
