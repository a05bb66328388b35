# A cluster's salvage gives up 256 KiB for one bad bit

- **Showed:** `one-bit-costs-an-entry`, found by a tester of the fixes of the salvage. With two copies of each segment destroyed and one bit flipped in the third, 13,967 of 21,000 mentions were given up, and listed.
- **Cause:** `UnreadableLedgerDetector.readSurvivors` hands over only entries whose digest holds, so the checks of the blocks never see the rest of a damaged one.
- **Test:** the case, expected to fail in `cases/ci.txt`.

It is open, and no code has been tried. One to try: for a blob, hand over a damaged entry's bytes if no sound copy exists, since `DamagedSegment` checks each block.
