# A cluster's salvage gives up 256 KiB for one bad bit

*The guesses at whose file a copy is now apply only to segments from before [the salt](../../manifest-version-5.md).*

- **Showed:** `one-bit-costs-an-entry`, found by a tester of the fixes of the salvage. With two copies of each segment destroyed and one bit flipped in the third, 13,967 of 21,000 mentions were given up, and listed.
- **Cause:** `UnreadableLedgerDetector.readSurvivors` handed over only entries whose digest holds, so the checks of the blocks never saw the rest of a damaged one. A bookie also kept back an entry within which its file ends,
  and the node's own damaged file was written over the copy in its cache.
- **Fix:** if no bookie has an entry intact, and no node that is down may have it, each bookie's damaged copy goes to `PartConsumer.acceptDamaged`. That does nothing unless it is overridden, so the log and the trail's archives, which have no checks of their own, never get one.
  Readers and repairs check the digest as before. `SegmentCopies` starts from the sound entries, which it never replaces, and adds each block, index, landmark and list of tables that passes its check in any copy, until nothing is gained.
  `DamagedSegment` then checks the result again. `ReadableParts` counts damaged copies too, so a salvage begins again if one returns.
- **Test:** `SegmentCopiesTest`, and `BookieFaultsTest.damagedCopiesReachOnlyASalvageThatAsksForThemAndOnlyIfNoneIsSound`.
- **Cost:** a salvage reads each damaged copy at least twice, and keeps the damaged entries of one segment at a time in temporary files. No format changes.
- **Limits:** a block that is damaged in every copy is lost, even if in different bytes. A bookie still hands over nothing of an entry whose stub it has lost, or in which its disk fails a read.

## Another segment's file in a copy's place

- **Showed:** found by reading the code. A block's check does not name its segment, so such a file's rows passed for the lost ones: the node's own file before this fix, and any bookie's with it.
- **Fix:** unless it has a list of tables where the segment ends, a copy is left out if it has such a list at its own end, or if its landmarks add up to another length. One of the right length is left out if every byte passes a check, and yet the file's checksum is wrong.
  For that a bookie adds a byte to a damaged last entry if its file goes on, and a copy that was offered once is read to its end.
  A block must also end with the key that the index gives, and none is used without the index if a landmark contradicts the list.
- **Test:** the four tests of `SegmentCopiesTest` that speak of another segment, and two in `BookieFaultsTest`.
- **Cost:** see [a copy that is too long](longer-copy-is-given-up.md).

## Given up

The checks above were the attempt, and `SegmentCopiesTest.norDoesADamagedOneOfTheSameLength` shows what they miss. Another segment's file that has been cut short cannot always be told from a damaged copy, [so all its keys are listed](part-of-another-segment.md). One of exactly the same length, which ordinary readers take too, passes unlisted, and so does a block with the place, the length and the last key of the right one. That would take a format in which each block names its segment.

## A disk that gives other noise at each read

- **Showed:** found by reading the code. Each look at a damaged copy would find something new, and the salvage would begin again for ever.
- **Fix:** each damaged copy restarts it three times at most. A part that has become sound always does.
- **Test:** `ReadablePartsTest`.
