# Commands and an alert called a running epoch failing

- **Found by:** the testers' report on timers.
- **Showed:** after one kill, `ingest --wait` exited with 1 while the second attempt ran without a fault.
- **Cause:** they timed the flag `failing`, which stays until the publish.
- **Fix:** the status has `running`. A wait ends only at a new failure, or while nothing runs. An attempt that outlasts the timeout begins it anew, twice at most. The alert is silent while an attempt runs and no failure has come for four minutes.
- **Test:** `EpochFailureMonitorTest`, `test_waiting.py`, `test_monitoring.py`, and the case `retried-epoch-counts-as-failing`.
- **Cost:** attempts that each fail after more than four minutes raise `CorefMentionsWaiting` only.
