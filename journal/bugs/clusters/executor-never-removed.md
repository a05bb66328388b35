# Epochs stopped for good after a fault had healed, and the status said that all was well

**How it showed.** `cases/clusters/executor-never-removed`: a bookie is paused while no Spark master is active. Seven minutes after both had healed, acknowledged mentions were in no snapshot.

**Cause.** When a task has failed everywhere, Spark asks the master to replace an executor, and asks once. That request was lost. The executor never got a task again, but tasks went on waiting for it. Nothing watched for progress.

**Fix.** Each executor tells the driver every 2 s whether its tasks have begun, computed or ended.

- One that is idle, and gets none of its tasks in an attempt's first stage while others do, is told to exit, and is replaced. [Every stage counts now](../spark/passed-over-executor-stays.md).
- A distributor resigns after 60 s without progress, whatever the reason. In a stage, progress is those reports. Between stages it is any CPU time of the epoch's thread.
- After 30 s, `epochs.stalled` in the status and `coref_epoch_stalled` say so, also with `serve`. The alert is `CorefNothingMoves`.

A task that computes for ever still looks like a long one. Another distributor would do no better, and `CorefEpochStalled` reports it.

**Test.** `ExecutorRegistryTest`, `ResignationPolicyTest`, `SparkDriverTest.aStageMakesProgressWhileItsTasksComputeAndNotOtherwise`, `EpochLoopTest.aLoopThatIsBlockedMakesNoProgressAndAnIdleOneDoes`.

By hand, with the master killed and a stage that fails everywhere, the forgotten executor exited. Three nodes on two cores, beside four busy loops, loaded 600,000 mentions in epochs of up to 107 s, and no watchdog fired. Nor did one in an epoch of 461 s, with 1.5 million mentions beside two busy loops.
The status said `stalled` for about 10 s of the first epoch, on that cold cluster.

**Cost.** One small message from each executor every 2 s, or 8 s in a large cluster. The status has a new field.

## When it was all of them

**How it showed.** A tester of the promises saw epochs come 171 s late, once. Spark had asked to replace both live executors just as the master died. The third node's worker had restarted, and stayed unknown to the next master for 43 s.

**Cause.** The rule above waited for another executor to get a task, so only the resignation helped. And a recovering master called the worker's predecessor at the same address.
The new worker took the call and gave up registering, and its watchdog allowed it the whole minute to start.

**Fix.** If no task at all begins within 20 s of the stage's submission, the idle executors exit too. A worker that was listening while its predecessor's entry was being recovered counts as registered: it restarts 6 s after that entry is dropped, unless it has one of its own by then.

**Test.** `ExecutorRegistryTest.soAreAllIfNoneGetsATaskOfAStageThatWasSubmitted`, `SparkWorkerMainTest.aWorkerThatMayHaveTakenTheCallForAnEarlierOneIsLostWithThatEntry`.

**Cost.** After a failed stage, a driver that stands still for 20 s at just that moment restarts its executors. A worker that is very slow to register during a recovery restarts once more.

## Whether the watchdogs fire without a fault

`cases/clusters/overloaded-machine` gives each node one core, and each of those cores three busy loops, from before the start. One run of each, on a 32-core VM:

| | mentions | longest epoch | what fired |
| --- | --- | --- | --- |
| `serve` (`NODES=1`), at `7a740e8c` | 600,000 | 686 s | nothing |
| three nodes, before the fix below | 900,000 | 410 s | the first distributor resigned 21 s after its election. Then nothing, through a cold start and both epochs |
| three nodes with `LONG=1`, at `38ab2221` | 1,400,000 | 670 s | nothing |

While the executors took 85 s to start, the status said `stalled` for 75 s, which was true, and is too short for the alert. Executors missed single heartbeats, and the distributor's short sessions with ZooKeeper expired and were renewed.
In the last run the loops began once all was sent, and ran through all but the last 40 s of that epoch, beside other jobs on the machine. The status never said `stalled`.

**The resignation.** A new distributor reads the epoch pointer, which has a query's deadline of 1.8 s, and it gave up at the first failure. A process that starts on a busy core can miss that, and so can each successor.
Now it tries for the 20 s that failing epochs get. The tests are `ResignationPolicyTest.aTermThatBeginsWithFailedReadsIsGivenUpOnlyIfTheyLast` and `DistributorTermTest`. A candidate that cannot read the pointer at all holds the post 20 s longer.
