# On a nearly full disk, lost derived tables were never made again

*Ingest now leaves [room for a rebuild](../../room-for-a-rebuild.md), and an upgrade checks first.*

**How it showed.** `cases/disks/rebuild-on-a-full-disk`: `serve` lost one file of summaries, and published nothing for two minutes, in 32 attempts.

**Causes.** A rebuild wrote its tables beside the old ones. And a failed attempt's blobs were deleted, but not their links in `segments/`, which kept the room for another minute.
So each attempt took the room from the next, in any epoch that failed for lack of it.

**Fix.** The copies of discarded blobs go at once (`SegmentCache.dropCopies`). When a rebuild or an upgrade in `serve` fails for lack of room, the old derived tables are deleted before it is tried again.

**Test.** The case, `FullDiskTest.derivedTablesThatAreLost...` and `soAreThoseOfAnOlderVersion`, and `EpochLoopTest.failedAttemptsDoNotPileUpBlobs`.

**Cost.** During such a rebuild all queries get 503, and not only those that need the lost file. Exports go on. To go back from such an upgrade, the old version has to make its tables again.

## A salvage made no room at all

In `serve` it now does, after an attempt has failed for lack of it. If the record is whole, as after the loss of a log, it deletes all old derived tables. Otherwise it deletes the query index, which its repair does not read:
two fifths of them in `FullDiskTest`. The tests are `aSalvageTakesTheRoomOfTheOldQueryIndex` and `aSalvageThatHasTheWholeRecord...`. The cost is as above.

## Given up

What is left cannot be freed without risking data or answers, so it stops the epochs until there is more disk. The status says why, and nothing is lost.

- **A salvage of the record** (`FullDiskTest.aSalvageWaitsForRoomForItsTablesBesideTheOldOnes`). The old entities are all that still knows the lost assignments, and which bodies were erased. Deleting them before the repaired record is published
  would turn a kill into lost ids. And that record cannot be published alone, since a snapshot has an exact score and answers queries, and both come from the new tables.
- **A rebuild or an upgrade in a cluster.** One full node is enough for the error, so deleting every node's tables could end all queries without making the room. The missing files may also come back with their nodes, and a cluster can be given another.
- **An upgrade from the first format,** also in `serve`. Its query index has the only copy of the history of changes, which the upgrade moves into the record.
