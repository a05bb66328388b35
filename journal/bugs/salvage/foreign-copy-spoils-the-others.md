# The start of another segment in one copy's place spoils the other copies

- **Showed:** `foreign-copy-spoils-the-others`, found by a tester of the fixes of the salvage. One copy was the start of another segment, and the other two had bad bits in their lists of tables and in different blocks. 2,998 of 9,000 mentions were given up, and listed.
- **Cause:** with no list of tables anywhere, the copy that came first laid its landmarks and blocks down as sound for good.
- **Fix:** copies that are [identified](part-of-another-segment.md) go first, and then those of which most is sound.
- **Test:** `SegmentCopiesTest.aCopyThatItsLandmarksIdentifyGoesBeforeTheStartOfAnotherSegment` and `otherwiseTheCopyGoesFirstOfWhichMostIsSound`.
- **Cost:** two more reads of a copy that has no list.
- **Limits:** if no copy is identified and the foreign one has most sound bytes, it still goes first. All its keys are then listed.
