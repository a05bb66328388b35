# A deleted row kept a salvage from ending

**Found by** the testers' report on the fixes of rights and erasure.

**How it showed.** Superseded bodies were deleted, backed up, and sent again. After a loss of files, every attempt at the salvage threw `ArrayIndexOutOfBoundsException`, so no epoch came.

**Cause.** `SurvivingRows.rowIn` gave the tombstone of a deleted row as an empty row, which its callers decoded.

**Fix.** It gives null. The tester's history needed [an option that was since removed](../../erasing-unserved-bodies.md). By reading, any other deleted row of the older snapshot does the same.

**Test.** `SurvivingRowRewriterTest.aRowThatAnOlderSnapshotHadDeletedIsAbsent`. No case shows it through a whole salvage.
