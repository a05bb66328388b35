# An executor that Spark had forgotten stayed, and each stage waited for it

- **Showed:** a tester of the promises saw it in seeds 5203 and 5206. After a kill of the node with Spark's master, one epoch took 430 s, until two executors were killed by hand.
  `cases/passed-over-executor-stays` puts the driver in that state in the middle of an epoch. That epoch took 91 s, and the next had not come after 120.
- **Cause:** Spark's request to replace an executor was lost, so it got no more tasks. A shard with two such holders waits 16 s in every stage.
  [The rule for such executors](../clusters/executor-never-removed.md) looked only at an attempt's first stage, and only once a stage had failed, which Spark's request does not need. And work for the failed attempt excused an executor for the whole of the next.
- **Fix:** once any task has failed, every stage counts. An executor exits if it was idle through a whole stage that preferred it. Work excuses it for that stage alone, and no clock is involved, so a stage may take any time.
  A first stage may never end, so there it is enough that no executor has got a task or worked for 10 s, or 20 s if no task has begun. An executor that holds a task does not exit.
- **Options that lost:** Spark's documented API neither says which executors it has marked for removal, nor repeats the request. Excusing an executor only until its second report of work left the other two causes.
- **Test:** `SparkDriverTest.anExecutorThatSparkHasMarkedForRemovalIsReplaced`, `ExecutorRegistryTest` and `TaskActivityTest`. In the case, the epochs now came after 18, 22, 3 and 2 s, and just those two executors were replaced.
- **Cost:** such an executor can hold up a stage or two before it goes.
- **Limits:** a later stage that can run nowhere else still waits for the distributor to resign, after 60 s.
  The status said `stalled: false`, and would again: that means half a minute in which nothing moves, and a stage ended every 16 s. Slow epochs show in `coref_oldest_waiting_seconds`.
