# A worker that started slowly was ended as it registered

- **Showed:** `overloaded-machine`, run by a tester beside other jobs, and then once more. In each run a worker restarted without a fault, once 8 s after it had begun to listen.
- **Cause:** it had 60 s from its start to register, and used nearly all of them to load Spark.
- **Fix:** it also has 30 s from when it listens. One that never listens is ended after five minutes.
- **Test:** `SparkWorkerMainTest.aWorkerThatStartsSlowlyHasTimeToRegister`.
- **Cost:** a worker that hangs before it listens lasts five minutes, not one.
- **Limits:** in the second run the distributor also resigned, since no executor had started. That is its rule when nothing moves, and is part of [the slow cold start](silent-servers.md#a-server-that-started-slowly-never-started).
  The 30 s count from the last check at which a master answered without listing the worker, and it was not yet listening. In a run after the fix no worker had been ended by the first epoch, but a master had, so the case still fails.
