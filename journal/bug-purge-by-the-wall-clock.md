# A wrong wall clock started a purge, and a purge's back-off was forgotten

- **Showed:** a clock that was 15 days off either way began a purge, which held the epochs and retired all snapshots. A purge that killed its distributor came again after every epoch.
- **Cause:** the wait was a difference of wall clocks, and the failures were counted in memory.
- **Fix:** a distributor counts on its monotonic clock, and the failures are in the manifest. A new distributor still reads the wall clock once: nothing else tells it that the service was down for weeks, and a missed deadline is worse than an early purge. That early purge now holds no epoch, and keeps the retention.
- **Test:** `PurgeScheduleTest`.
- **Cost:** A purge that nobody asked for ends up to one retention later.

Two more ways cut the retention short in a purge that nobody had asked for: any failure, such as a killed distributor, was taken for a lack of room; and a new distributor took a request of long ago for a pending one. Now only a step that finds no room retires epochs early, and the collector first reads what has been collected (`PurgeStepTest`).

## A clock that was behind made a purge late

- **Showed:** by reading the code. A new distributor whose clock was days behind counted too little of the wait, and a machine that was suspended counted none of the pause.
- **Fix:** nothing can tell a short stop from a long one that the clock has missed. So a new distributor begins the purges that it inherits within a 720th of the deadline, and at once if its clock is before the erasure. The wall clock is read at every turn, and can only bring a purge forward.
- **Test:** `PurgeScheduleTest`.
- **Cost:** a restart or a takeover with unpurged erasures is followed by a purge an hour later.

## That fix let a jump of the wall clock begin a purge again

- **Showed:** a tester who compared the tests: a jump of 400 days forward was no longer tried, and an early purge was asserted as right, against P19.
- **Fix:** only a new distributor reads the wall clock, once. A suspension is counted by Linux's uptime, which no setting of the clock moves.
- **Still open:** a new distributor's clock that is ahead skips the hour. Without the wall clock it would either purge at every takeover at once, or never if it is restarted more often than hourly.
  And a pause that only the wall clock shows is the same input as a jump. `PurgeScheduleTest` has an expected failure for each.
