# A wrong wall clock started a purge, and a purge's back-off was forgotten

- **Showed:** a clock that was 15 days off either way began a purge, which held the epochs and retired all snapshots. A purge that killed its distributor came again after every epoch.
- **Cause:** the wait was a difference of wall clocks, and the failures were counted in memory.
- **Fix:** a distributor counts on its monotonic clock, and the failures are in the manifest. A new distributor still reads the wall clock once: nothing else tells it that the service was down for weeks, and a missed deadline is worse than an early purge. That early purge now holds no epoch, and keeps the retention.
- **Test:** `PurgeScheduleTest`.
- **Cost:** A purge that nobody asked for ends up to one retention later.

Two more ways cut the retention short in a purge that nobody had asked for: any failure, such as a killed distributor, was taken for a lack of room; and a new distributor took a request of long ago for a pending one. Now only a step that finds no room retires epochs early, and the collector first reads what has been collected (`PurgeStepTest`).
