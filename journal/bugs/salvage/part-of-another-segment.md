# A salvage takes the start of another segment for the lost one, and does not say so

- **Showed:** `part-of-another-segment`, found by a tester of the fixes of the salvage. The only copy of a segment held the start of an older one. 500 corrections were undone, and 320 of them were on no line of the list.
- **Cause:** without a list of tables, `DamagedSegment` trusted whatever landmarks it found, so the keys of the foreign blocks counted as no hole.
- **Fix:** a file is *identified* by its list of tables, or by landmarks that add up to the segment's length. Identified copies go first. If the result is not identified, its rows are kept, but all its keys are in doubt:
  each mention is listed as `maybe-older`, and the lines `redirects`, `old-bodies` and `changes` appear.
  If it has no row for its keys, or exactly those of another segment of this snapshot or the one before, it counts as one hole, so that it hides no newer row that can be read.
- **Test:** `SurvivingRowRewriterTest.theStartOfAnotherSegmentHidesNoRowAndLeavesAllInDoubt`, and `SegmentCopiesTest.aCopyThatItsLandmarksIdentifyGoesBeforeTheStartOfAnotherSegment`.
- **Cost:** a true copy that has lost its list and any landmark makes the list longer than it need be. No format changes.
- **Limits:** the rows of a segment that neither snapshot has are still taken, though listed. [What passes unlisted](one-bit-costs-an-entry.md#given-up) is a known issue.
