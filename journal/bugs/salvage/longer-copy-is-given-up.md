# A salvage gives up a copy that is too long and has lost its end

*The guesses at whose file a copy is now apply only to segments from before [the salt](../../manifest-version-5.md).*

- **Showed:** `longer-copy-is-given-up`, found by a tester of [the fix that caused it](one-bit-costs-an-entry.md). The last sector of the only copy came back as 4,096 zeros, and all 2,000 mentions in its intact blocks were given up, and listed.
- **Cause:** `SegmentCopies` took each file that was too long, and had no list of tables where the segment ends, for another segment's.
- **Fix:** the landmarks repeat the list of tables, so they tell how long the file was written, and that decides. If they are lost too, a copy is kept unless it has a list at its own end, and its last index where that list says. So a byte that was added or taken out costs only the blocks from there on.
  A bookie shows only one byte past the segment's end. Its copy is taken for the start of a longer segment if something in its last 4 KiB passes a check, and it does not end with zeros.
- **Test:** `SegmentCopiesTest.aCopyThatHasGrownAndLostItsEndKeepsItsBlocks` and `aByteMoreOrLessCostsOnlyTheBlocksFromThereOn`.
- **Cost:** one more read of a copy that has no list. No format changes.
- **Limits:** a bookie's longer copy is still left out, and its loss listed, if noise has taken its list and a landmark, and yet less than 4 KiB of its end. Nothing tells it from the start of a longer segment.
