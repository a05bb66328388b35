# The distributor runs its own resident workers

**The problem.** With [a Spark job for each stage](stock-spark.md), 24 nodes waited at barriers for 73% of a day. Spark's driver takes 1.6 ms of CPU for a task, which at 4,000 shards
extrapolates to five minutes a day. And each new distributor starts all executors cold. [the manual](../docs/cluster.md#workers) describes the result.
It is behind `--set engine=resident` for one release, so that both can be compared on real machines. The two share only the interface `Engine`.

## What it gains

These figures are of the prototype, on the code of the last release. "Run epochs on resident workers, behind engine=resident" is that prototype. They were not taken again after the changes below.

24 one-core nodes on an idle 32-core VM, 2.4 million mentions and days of 480,000 under 240 queries a second. Both engines in turn, three times each; medians and ranges.

| | Spark | resident |
| --- | --- | --- |
| the load, s | 115 (97-117) | 76 (73-78) |
| the first day, s | 60.0 (59.5-64.4) | 42.4 (39.1-43.5) |
| the second day, s | 33.9 (31.5-34.3) | 21.0 (18.4-21.8) |
| the cores' time at barriers | 73% | 54% |
| acknowledged to found, p99, s | 12.8 (12.4-13.4) | 3.1 (2.5-3.1) |
| queries during the days, p99, ms | 40 (36-42) | **54** (52-55) |

The same comparison on `09079958`, which has the prototype and the new model, and none of the work below. The command was `coref bench --nodes 24 --first-cpu 0 --mentions 2400000
--day-mentions 480000 --days 2 --queries 240 --seed 4102 --warm-up 3 --pace 1200 --pace-seconds 20 --set idle-search=off`. Each run is listed, since the VM's host was busy:
its CPUs waited 143, 22 and 283 s in Spark's runs, and 40, 569 and 5 s in the others. All six passed `verify`, with no wrong answer and an F1 of .9668.

| | Spark | resident |
| --- | --- | --- |
| the load, s | 126, 91, 142 | 84, 96, 75 |
| both days, s | 119.6, 86.2, 112.9 | 65.2, 87.6, 63.2 |
| the cores' time at barriers, % | 76, 71, 73 | 53, 54, 54 |
| acknowledged to found, p99, s | 19.3, 12.2, 11.3 | 3.2, 6.5, 3.0 |
| queries during the days, p99, ms | 44, 43, 53 | 55, 162, 58 |

Large epochs on few nodes gain little: one run on five nodes took 26.7 s against 27.0. **Nothing has run on a real network yet.**

## Options that lost

| | why not |
| --- | --- |
| Spark with one task for each node (on paper) | With relays that is still 30,000 tasks a day at 1,000 nodes, and a lost node's shards cannot spread |
| Spark's barrier mode, Flink, Jet (on paper) | Any loss restarts everything, and they need channels from all to all |
| No barriers (on paper) | Results would not repeat, and replay rests on that |
| Restarting the epoch after a loss | Replay took 1.2 s where the epoch had run for 2.7 s, and is about 30 lines |
| Connecting all workers with all | A cold handshake costs 8 ms of CPU. With 128 workers on seven cores, healthy ones timed out. Hence the grid, and seats that seldom change |
| Fusing more stages | The eleven least useful ones took 74 ms of a tiny epoch's 599. Skipping shards that have no mail saves 41 to 53% of the tasks at 1,024 shards |

## From a prototype to a product

Times in this table are simulated, and each row has a test in `ResidentFaultsTest`.

| the prototype | now | considered |
| --- | --- | --- |
| dropped one node for each view, so a silent rack cost up to 3 s a node | Each failure has all workers asked, in the background, and the next drops all that were silent. 40 of 200 nodes cost under 8 s | Waiting for those answers at the first failure would double the cost of one paused node. Asking through the rows fails when a row's first node is among the silent |
| believed every accuser | An accuser leaves once it has blamed a second node that answers the distributor | Counting two accusations of the same node would punish the sound end of a one-way cut |
| took a flapping node back at once | It is left out for 10 s, doubling to 160. Drops are forgiven when the work turns out to be at fault, or a bisection for the quarantine would ban one node after another | |
| let a shard kill every worker in turn | The attempt fails at the second. Its supervisor tells whether a worker ran out of memory | Catching the error in the worker: it may strike any thread, and leave a broken JVM. Two losses count only after the view was joined, or a rack would fail the attempt |
| kept a dropped worker's mail until its next view | Heartbeats renew a lease of 60 s. Its end interrupts the task. Spilled files have names, so that a purge waits for them | Files without a name need no cleaning, but a paused worker would keep erased text on the disk unseen |
| blocked the task's thread while the window was full, and spilled on the event loop | A mail thread takes batches from the shard's buffer as the window allows. Nothing blocks, which also lets the protocol run on one simulated thread | |

Reading the prototype for the simulation showed two more faults. A task that had thrown was run again without its mail, if two nodes failed at once and only one was blamed.
And a worker that was restarted unnoticed joined the next view without its shards. The check of bytes received would have caught most such cases, but not in a stage without mail.

A ping waits behind a long frame on the same connection, so on a slow link a sound worker would have counted as silent. Arriving bytes now count as life, in both directions.
The allowance for a full collection of a large heap, 1 s for each 6 GB of a node's memory, is a guess.

## The simulation

The protocol takes its clock (`Scheduler`), its network (`Transport`) and its threads (`Machine`) as arguments. `ResidentSimulationTest` draws 2 to 35 nodes, the limits of the exchange, stages, and up to eight faults
at random calls: kills, restarts, pauses, cuts of a node or of one direction of a link, refused connections and starvation. Every stage must give the counters of one process, the last its rows,
one fault must never fail an attempt, and nothing may be kept afterwards. CI runs 400 histories. 10,000 others, before tasks could be lent, had 24,301 faults: 14,492 nodes left an attempt, 242 attempts failed and were repeated, and no result differed.
Eleven rules were taken out in turn, and a test failed each time.

`ResidentEpochsTest` runs the service's real stages in the same way, with a worker killed in most passes, and compares every table of every snapshot with that of one process.
A simulated task is atomic, so races between a worker's threads are left to the tests on real clusters.

## Coordination alone

`bench/grid 1000 8 11000`: real TLS sockets, four shards a worker, one run. The machine's load average was 175 on 32 cores, so only CPU times and counts mean much. For each stage; the prototype's figures, from another day, are in brackets.

| mail | calls of a worker | its CPU, ms | the distributor's CPU, ms |
| --- | --- | --- | --- |
| none | 1 | 0.23 (0.18) | 4.6 (2.8) |
| 16 messages in all | 0.06 | 0.02 (0.02) | 2.6 (1.7) |
| 1 a shard | 9 | 1.1 (0.9) | 10 (4.3) |
| 100 a shard | 63 | 7.5 (6.4) | **31** (13) |
| 2,000 a shard | 63 | 23 (18) | **110** (27) |

The aim of 30 ms for the distributor is missed for heavy mail. Its cost grew with the wall time, at about 17 ms a second in stages that took 1.8 and 6.4 s here, so the heartbeats are the likely cause. That was not profiled.
While 125 workers in each JVM made their first connections, handshakes timed out and a few sound workers had to leave an attempt. [A later entry](a-thousand-workers.md) has the profile, and connects ahead of time.

## On real processes

The checker ran on five nodes with seed 6101, and found no violation: workers killed, paused, blocked and hung, one-way cuts, a broken link, a flapping node, deposed and killed distributors, a refit, a purge among erasures,
the idle search, a salvage and a restore. A killed, paused or blocked worker made an epoch 1.2, 2.6 and 3.3 s late.
Its logs showed that a lost blob was held against the workers that failed on it, which were then left out of the salvage. That is mended.
With seed 6103 on three nodes it found no violation either: two mentions that make a stage throw were quarantined, and epochs were 5.7 s late. `MainJobTest` passes with `-Dengine=resident`.

**One run failed** (seed 6102, four nodes). Its two planted mentions exhausted the worker's heap, where the checker's own only throw. The errors named the lack of memory, and in the end exactly those two were in quarantine.
But that took longer than the checker's 300 s: each step of the bisection kills two JVMs, and took about 13 s on the loaded machine. Failing the attempt at the first lack of memory might halve that, and was not tried.
The same run showed that memory was not blamed if the last worker was lost between two orders. That is mended.
