# Spark leaves the service

`5c77558f` is the last commit with Spark as the default, and `ec116b9d` the last that has both engines.

**Problem.** [Resident workers](resident-workers.md) were faster, and had two known limits fewer. Keeping Spark beside them cost two processes and seven ports on a node, about 5,000 lines, and a second run of every fault test.
[Both engines on real machines](engines-on-real-machines.md) has the comparison.

## Decisions

| question | chosen | not chosen |
| --- | --- | --- |
| How does Spark leave the class path? | It is `provided`, as it is on the user's Spark. Its jars lie in a folder of their own, which the launcher leaves out for `node`, `cluster`, `serve` and `demo` | A filter on the jars' names: it would have to list nearly 90 of them, and would go stale |
| A `spark.*` setting | Refused. But `cluster up` drops those that its folder has stored, since no option can remove one | Ignoring it: an operator would believe that epochs run on their Spark. Refusing it wherever settings are read: `cluster down` would then fail |
| Shuffle files | Deleted at each start, before the bookie can confirm a purge | Leaving them to the next purge, which would have to know Spark's files for ever |
| Ports | Each keeps its offset, and a node its block of 16 | Closing the gaps: firewalls would have to open other ports |
| The name `executor` | It stays for the worker's process, log and Java options, and in the status and the metrics | `worker`: it would break alerts and scripts, and gain nothing |

## What a node gains

Three nodes with 100 mentions were killed, and restarted on four cores of a busy machine. These are single runs, up to the first epoch.

| | `5c77558f`, on Spark | `fad2720e`, without |
| --- | --- | --- |
| time | 49 s | 29 s |
| CPU time of a node | 59 s | 36 s |
| memory of a node (PSS) | 1,505 MiB | 911 MiB |
| processes of a voter's node | 8 | 6 |
| jars on the class path | 216, of 271 MiB | 130, of 169 MiB |

Spark's worker took 151 MiB on every node, so the worker's heap has grown by 150 MB. The master's 157 MiB were on three nodes only, and the executor's saving lies mostly within that heap.

## What went wrong

- **A port's place in the enum had been its offset.** One use of `ordinal()` was missed, so the distributor asked no supervisor why a worker had died, and no lack of memory was recognized. The simulation passed, since its supervisors listen wherever the code says. `TransportTest` now has the numbers.
- **With Spark `provided`, Maven left commons-io and commons-lang3 out of the jar for `spark-submit`,** since Spark brings them too. Only running `resolve --spark` showed it. They are now named.

## A mention that exhausts the heap

The checker gives a cluster 300 s to quarantine two mentions that make a stage fail. With mentions that exhaust the heap, [it took longer](resident-workers.md). Each step of the bisection killed both holders of a shard, and the next step waited for one to restart.
Now, for five minutes after an attempt has failed for lack of memory, the first worker that runs out ends the attempt. One holder works while the other restarts. The five minutes are not prolonged, so a single node with a small heap cannot keep failing attempts.

| `failing-mentions` with `Planted Hoard`, seed 6102, four nodes on four cores | a step | until both were in quarantine |
| --- | --- | --- |
| before (this build also had the wrong port, above, so its total would say nothing) | about 18 s | over 300 s |
| after | about 9 s | 204 s. The others were let out some 190 s later |

**The run still does not pass.** Mentions waited longer for an epoch than the checker's 120 s, and it rightly reports that processes ran out of memory. Eighteen cold JVMs do not fit into 120 s.
A worker that caught the error and lived on might. That was not built: any thread may get the error, and Netty's and ZooKeeper's swallow it. Fewer steps would quarantine more innocent mentions.
With seed 7304 a step took 25 s. There a worker that still ran the task of a failed attempt also died in the next one, and so failed that too. That costs further steps, and is not mended.

## The checks

| | |
| --- | --- |
| A cluster of `5c77558f` is killed in an epoch on Spark, with 136 shuffle files, and started on this build | All mentions are there, and the export verifies. No file or znode of Spark's is left |
| Fourteen of the faults below, with seed 7101 on five nodes | No violation |
| A rolling restart that follows the distributor, on four nodes | 101 epochs in its 138 s. The longest wait was 16 s |
| `paused-leader-deposes-distributor`, `overloaded-machine` | Both hold |
| `cold-start-under-overload` | **It still fails,** in two runs of two. Three starts take 108 s of CPU, and it gives them 120 s of one core |

A start is mostly the loading of libraries, in each of six JVMs. A program that only starts the logging, JSON, TLS and Vert.x took 1.4 to 1.8 s of CPU with the quick compiler, and twice that with both.
An archive of shared classes brought it to 1.0 to 1.2 s, and is the next thing to try. Switching off the verification of byte code saved about a tenth, and leaving out Bouncy Castle 0.2 to 0.4 s.

## The tests that struck Spark's processes

A Spark master mattered only once the distributor failed. So does the *successor*, the candidate that is next in line, and so it takes the master's place in the faults. A Spark worker started the executor, which the supervisor now does.
No limit or timing was changed.

| the checker's fault | now |
| --- | --- |
| `kill-`, `pause-`, `hang-master`; `*-node-of-master`; `freeze-disk-of-master`; `masters-gone-for-good`; `*-master-and-distributor` | the same with `successor` |
| `kill-`, `pause-`, `block-`, `hang-worker` | the same with `supervisor`. Two of those are new |
| `block-master` | gone: a successor has no port. `cut-to-node-of-successor` blocks all of its node's |
| `block-distributor`, on the driver's ports | its node cannot reach the other workers' ports |
| `kill-every-master` | `kill-every-distributor`: the leader and all candidates |
| `kill-every-worker`, `kill-every-executor` | `kill-every-executor`, which waits for a distributor and not for a master |
| `pause-every-master`, and `-for-long` | `pause-every-distributor`, and `-for-long`. A worker is killed meanwhile, as before |
| `pause-every-master-and-kill-distributor` | `pause-every-executor-and-kill-distributor`: the successor again begins without what it needs |
| `no-master-while-writes-fail` | `executors-die-while-writes-fail`. It also demands that every worker is listed again |
| `deposed-master-wakes` | `deposed-distributor-wakes` |
| `paused-driver`: its executors have to end | `paused-distributor-loses-workers`: the same processes have to work for the successor |
| the roles `master` and `worker` in `several-at-once` and its like, and as the target of `strangers-*` | `successor` and `supervisor` |
| Spark's calls, downloads and pages in `unauthenticated-peers` | eight of coref's own calls, with a serialized object, without a login and after a guessed one |
| `strangers-endless-frames`, with Spark's length of eight bytes | with the workers' length of four |

| case | now |
| --- | --- |
| `executor-never-removed` | kills the workers and not the masters, and also demands that all are listed again |
| `frozen-disk` with `VICTIM=master`; `paused-supervisor` | strike the successor's node |
| `read-only-spark-folder` | `read-only-worker-folder`, which also demands an epoch |
| `forgetful-bookie-index`, which held epochs back by an absent master | holds them back by workers that cannot start |
| `promises-of-a-cluster`: Spark's pages are closed | only the documented ports are open |
| `spark-pages-in-clear` | gone with the pages |
| `driver-registered-twice` | gone: nothing registers. `deposed-distributor-wakes` has the nearest race |
| `passed-over-executor-stays` | gone with Spark's list of executors to remove. `aNodeThatKeepsFailingIsLeftOutForLongerAndLongerAndThenReturns` tests our own |

| Java test | now |
| --- | --- |
| `SparkDriverTest`: the thread pool's tallies, with executors killed or paused, both holders lost, or a task failing on one node | `ResidentSimulationTest`, `ResidentEpochsTest`, and with real processes `ResidentClusterTest` |
| the same: a paused driver, bugs, full disks, lack of memory, progress | a test for each in `ResidentFaultsTest`. Those are simulated. A real heap is exhausted only by the checker's `Planted Hoard`, which `./test` does not run |
| the same: a slow task is copied | `StragglersTest`, and `TaskWatchdogTest` for one that is blocked. A task that computes for ever is not copied, since it would do so anywhere |
| the same: a marked executor, a driver registered twice. `ExecutorRegistryTest`, `TaskLocalityTest`, `TaskActivityTest`, `ExternalMasterTest`, `SparkSettingsTest`, `SparkMasterMainTest`, `SparkWorkerMainTest`, `SparkGuardTest` | gone with their classes |
| `MainJobTest`, `WithoutNodeTlsTest`: Spark's ports and pages | the worker's port, in its own protocol. The search of the disks no longer decodes LZ4, which only Spark wrote |
| `SparkWorkersTest`: closing, zombie tasks, the write cache, relays by executor | gone with that code, which `resolve --spark` never ran |
