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

## A pause that only the wall clock shows made a purge late

- **Showed:** a known issue, from reading the code. A hypervisor can hide a pause from the uptime too, and the deadline was then missed by as long.
- **Fix:** such a pause is the same input as a jump, so one of the two must be mistimed. A late purge breaks a legal duty, and an early one holds up nothing. So a wall clock that has said for a 720th of the deadline,
  without a break, that the purge is due is believed. A jump that is put right within that hour begins nothing.
- **Test:** `PurgeScheduleTest.soDoesAPauseThatOnlyTheWallClockShows...`.
- **Cost:** a clock that stays 15 days ahead for an hour begins one purge early.

## Given up

A cluster now goes by [the median of its voters' clocks](../backups/one-wrong-clock-deletes-the-backups.md). In `coref serve`, a wall clock that is days ahead begins a purge early: a service that was really down or paused for those days sees the same clocks and the same files, and must purge.
Ignoring the clock would make that purge late. `PurgeScheduleTest.aNewDistributorWhoseClockIsAheadStillBeginsAPurgeEarly` is expected to fail.
