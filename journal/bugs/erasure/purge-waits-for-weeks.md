# `purge --wait` hung if anybody erased meanwhile

- **Showed:** it waited for the next purge, up to 15 days away.
- **Cause:** it waited until nothing was pending.
- **Fix:** the manifest keeps how many erasures the last request covers, and the status has that and the number that have left every disk.
- **Test:** `PurgeTest.aRequestIsDoneThoughALaterErasureIsPending`; the case.
- **Cost:** A new object `purge` in the status.

Against a service of an older version, whose status lacks the new fields, the command then said at once that the purge was done. It now waits there until nothing is pending (`test_commands.py`).
