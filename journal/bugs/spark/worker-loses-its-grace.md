# After a restart of all nodes, Spark's workers restarted once more

- **Showed:** the check of the promises, seed 3201, on an overloaded machine. Three workers ended 6 s after their start, and mentions waited 126 s for an epoch where 120 are allowed.
- **Cause:** a master that recovers lists the former workers as unknown, and then drops them. A new worker took that entry for its own, and so lost the 60 s that it has to register.
- **Fix:** such an entry proves no registration. That saves about 14 s; the rest of that wait was work.
- **Test:** `SparkWorkerMainTest.theEntryOfAnEarlierWorkerDoesNotEndTheTimeToStart`.
- **Cost:** none.
