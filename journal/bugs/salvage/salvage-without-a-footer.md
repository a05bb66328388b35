# A salvage gave up a whole segment for its last bytes

**How it showed.** A segment lost its last byte, and the salvage gave up all of its mentions, although each block was intact. The check of P3 and P86 found it.

**Cause.** Only the end of the file said where its tables lie, with which key each begins, and which dictionary its text needs.

**Fix.** A segment of the record says so a second time, in `Landmarks` before and after each table. A salvage that finds no list of tables scans for them. A file that is cut short keeps each block before the cut,
and a table that may have come after the cut is a hole. Other readers skip them, so the version of the format stays.
Moving the dictionary to the front lost to copying it: one bad bit there would cost the table.

Segments that the previous version wrote have no landmarks, and the oldest might never have been merged. So an upgrade ends by writing the record anew (`UpgradeTest.afterAnUpgradeNoSegmentOfTheRecordIsLostWithItsLastByte`).
That costs one more reading and writing of the record, and room for it. Without the room it is left out with a warning: doing it in any case stopped an upgrade that otherwise fitted.

Until then, a salvage finds what is left of such a segment's list of tables (`CutContents`). Its checksum is lost with the end, so a header counts only if the next one fits its index, or the list's length follows.
That leaves one risk: a second, separate damage within a dictionary of the same file, in every copy, could go unnoticed.

**Test.** `SurvivingRowRewriterTest.aSegmentThatIsCutShortKeepsEveryBlockBeforeTheCut`, `aSegmentWithoutLandmarksKeepsTheTablesThatAreStillListedAndNoWrongRow`, `UpgradeTest.beforeThatItOutlastsTheLossOfItsFooter`, and the case `salvage-without-a-footer`.

**Cost.** Each file of the record has its dictionaries twice, at most 64 KiB for each table of text, and about 150 bytes more for each table. That doubles the text of a small delta, and is about 1% of a full file of 8 MiB.

## Given up

An old segment that loses more of its end before it is replaced: the dictionary of its mentions, or the header after that (`UpgradeTest.butNotThatOfItsListOfTables`). In a cluster, where a lost entry takes the whole list, that is the usual case.
Each block is compressed against that dictionary. In a small table the rows *are* the dictionary, and the blocks only point into it, so the text is in no byte that is left.
A large table may share its dictionary with another segment, but nothing that is left says with which, nor with which key its rows begin; and a block decodes without an error under a wrong one.
