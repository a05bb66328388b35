# Changes since a time skipped an epoch whose time could not be recorded

**Found by** reading [the fix for times during a publish](changes-since-a-time-skip-an-epoch.md).

**How it showed.** In a unit test, two writes of the record failed, as when a distributor loses its connection to ZooKeeper. A time at which the epoch was still unpublished then named it, for good. It was not seen on a real cluster: both writes have to fail while the reads between them succeed.

**Cause.** The distributor ignored the failure, and built the next epoch. That found no record, and stored the manifest's own date, which is too early.

**Fix.** No epoch is built on a snapshot until its time is recorded. The failure counts as a failed attempt.

**Test.** `EpochLoopTest.aTimeBeforeAnEpochCouldBeReadDoesNotNameItAlthoughItsRecordFailed`.

**Cost.** An epoch waits for a write to ZooKeeper, which it needs for its publish anyway. `coref serve` keeps the record in memory, so a full disk costs it one attempt at most.
