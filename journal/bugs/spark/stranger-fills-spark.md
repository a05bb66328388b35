# A stranger could use up Spark's network memory

**How it showed.** 136 unfinished frames at a driver's port gave 256 lines of out of memory.

**Cause.** Spark buffers a frame of any length before the login. A bookie does so up to its largest entry.

**Fix.** `LoginGuards` puts the voters' `LoginGuard` before both, through Netty's extension point: 2 KB and 32 messages before the login, two minutes, and 2,048 such connections a process.
The executors of an operator's own Spark are not guarded.

**Test.** `MainJobTest` demands the hang-up on every port; `LoginGuardTest`; `SparkGuardTest`.

**Cost.** Nothing after the login. It reads one private field of BookKeeper's. Of Spark, which may be called only through its documented API (`SparkApiRuleTest`), it knows the frames' layout and one handler's name.
