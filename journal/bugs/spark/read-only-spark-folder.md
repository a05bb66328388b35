# Spark launched 33,550 executors in a minute

**How it showed.** `cases/read-only-spark-folder`: a worker's folder turns read-only, and its executor is killed.

**Cause.** The master replaces an executor without a pause, and the worker guarded only against a full disk.

**Fix.** The moment that its executor ends, and twice a second while it has none, the worker tries to make a folder. If it cannot, it exits. Its successor stays away from the master until it can, and says why in `worker.log`.

**Test.** `SparkWorkerMainTest`.

**Cost.** None.
