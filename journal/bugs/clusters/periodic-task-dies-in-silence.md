# A periodic task that threw once was never run again

- **Found by:** the testers' report on admitted bugs, by reading.
- **Showed:** not on a running system. It may explain [a node that never became ready](node-never-becomes-ready.md).
- **Cause:** the JDK's schedulers keep the exception in a future that nobody read.
- **Fix:** `Periodic` runs them all, prints a failure, and goes on. The threads of a bookie and of the replicas' leader are watched instead, and end their process. Every process of a node, and `coref serve`, looks for deadlocks.
- **Test:** `PeriodicTest` and `ArchitectureTest.periodicTasksHaveOneRunner`.
- **Cost:** `coref serve` exits with 1 on a deadlock.
