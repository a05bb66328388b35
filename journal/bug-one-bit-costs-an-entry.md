# A cluster's salvage gives up 256 KiB for one bad bit

- **Showed:** `one-bit-costs-an-entry`, found by a tester of the fixes of the salvage. With two copies of each segment destroyed and one bit flipped in the third, 13,967 of 21,000 mentions were given up, and listed.
- **Cause:** `UnreadableLedgerDetector.readSurvivors` handed over only entries whose digest holds, so the checks of the blocks never saw the rest of a damaged one. A bookie also kept back an entry within which its file ends,
  and the node's own damaged file was written over the copy in its cache.
- **Fix:** if no bookie has an entry intact, and no node that is down may have it, each bookie's damaged copy goes to `PartConsumer.acceptDamaged`. That does nothing unless it is overridden, so the log and the trail's archives, which have no checks of their own, never get one.
  Readers and repairs check the digest as before. `SegmentCopies` starts from the sound entries, which it never replaces, and adds each block, index, landmark and list of tables that passes its check in any copy, until nothing is gained.
  `DamagedSegment` then checks the result again. `ReadableParts` counts damaged copies too, so a salvage begins again if one returns.
- **Test:** `SegmentCopiesTest`, and `BookieFaultsTest.damagedCopiesReachOnlyASalvageThatAsksForThemAndOnlyIfNoneIsSound`.
- **Cost:** a salvage reads each damaged copy at least twice, and keeps the damaged entries of one segment at a time in temporary files. No format changes.
- **Limits:** a block that is damaged in every copy is lost, even if in different bytes. A bookie still hands over nothing of an entry whose stub it has lost, or in which its disk fails a read.
  A block's check does not name its segment, so if *another* segment's file was put in a copy's place and no copy has the list of tables, its rows can pass for the lost ones. That held for the node's own copy before, and now holds for any bookie's.
