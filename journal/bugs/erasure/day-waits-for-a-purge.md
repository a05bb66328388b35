# A day waited for a purge

- **Found by** the testers' reports on routine operations and on speed.
- **Showed:** a day took 374 s during a purge, against 72.
- **Cause:** a step ran before every epoch, whatever waited, and a day took a slice of the refit too. And no snapshot was called settled until that refit had ended, so `coref ingest --wait` waited for all its slices.
- **Fix:** [a day comes first](../../a-day-comes-first.md). A purge's refit moves no mention, so it no longer keeps a snapshot from being called settled.
- **Test:** `DayPrecedenceTest`, `PurgeScheduleTest`.
