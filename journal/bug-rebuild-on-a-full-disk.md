# On a nearly full disk, lost derived tables were never made again

**How it showed.** `cases/rebuild-on-a-full-disk`: `serve` lost one file of summaries, and published nothing for two minutes, in 32 attempts.

**Causes.** A rebuild wrote its tables beside the old ones. And a failed attempt's blobs were deleted, but not their links in `segments/`, which kept the room for another minute.
So each attempt took the room from the next, in any epoch that failed for lack of it.

**Fix.** The copies of discarded blobs go at once (`SegmentCache.dropCopies`). When a rebuild in `serve` fails for lack of room, the old derived tables are deleted before it is tried again.

**Test.** The case, `FullDiskTest.derivedTablesThatAreLost...`, and `EpochLoopTest.failedAttemptsDoNotPileUpBlobs`.

**Cost.** During such a rebuild all queries get 503, and not only those that need the lost file. Exports go on.

## What remains

This stops the epochs until there is more disk. The status says why, and nothing is lost.

- **A rebuild in a cluster, an upgrade and a salvage** still need the derived tables twice. In a cluster the missing files may come back with their nodes. An upgrade keeps the old tables for the way back, and a salvage reads them.
