# Commands took a rebuild or a fit for no work

- **Found by:** the testers' report on timers, by reading.
- **Showed:** `cluster restart` did not wait for a rebuild, and gave up on an epoch of over ten minutes. `cluster split` gave up after an hour behind a load or a rebuild. The status called a distributor idle during a fit.
- **Cause:** work was known only by its waiting mentions, or by a running stage.
- **Fix:** the distributor's status says `working`. A restart waits for the epoch under way, also before its first step, and its timeout does not run while that has neither failed nor stalled. A split counts each epoch as progress, and so a running attempt.
- **Test:** `RollingRestartTest`, `ClusterSplitCommandTest` and `StatusCommandTest`. No test lets a real command wait for an hour.
- **Cost:** a restart may begin one epoch later.
