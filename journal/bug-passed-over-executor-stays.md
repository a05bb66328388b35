# An executor that Spark had forgotten stayed, and each stage waited for it

- **Showed:** a tester of the promises saw it once (seed 5203). After a kill of the node with Spark's master, one epoch took 430 s, until that executor was killed by hand.
- **Cause:** read from the logs and the code, and not shown again on a cluster. [The rule for such executors](bug-executor-never-removed.md) excused one that reported work, and its first report can be of the attempt that has just failed.
- **Fix:** the first report excuses it only until the next.
- **Test:** `ExecutorRegistryTest.soIsOneThatReportsOnlyItsWorkForTheFailedAttempt`.
- **Cost:** none.
- **Limits:** an executor whose old tasks outlast its first report is still excused until the next attempt.
