# Two Spark jobs with one output folder both exited 0

- **Showed:** `spark-jobs-at-once`, found by a tester of the clients. The second's parts were in a subfolder of the first's.
- **Cause:** Hadoop renames a folder into one that exists.
- **Fix:** the job looks again when it commits, and afterwards where its folder went. The later job takes its parts away, and fails.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** none.
