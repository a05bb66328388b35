# A salvage gave up what could still be read

Also `salvage-ignores-older-epoch` and `salvage-ignores-cached-copy`.

**How it showed.** One flipped bit cost 17,503 mentions. A merged segment was given up although a retained epoch had its inputs, and a blob although its copy in `segments/` was intact.

**Cause.** A lost blob was dropped whole, and only the newest manifest was looked at.

**Fix.** `SurvivingRows` takes the node's own copy if that is intact, or else pieces the file together from the entries that any bookie has, and uses each block that passes its check (`DamagedSegment`).
The holes are filled from the last snapshot without that segment. No snapshot expires while a segment of the record is listed as lost.

A table's damaged index is made again from its blocks, up to the first that is damaged too. A segment without its list of tables is [read by its landmarks](salvage-without-a-footer.md). The caches of other nodes are not asked.

**Test.** `SurvivingRowRewriterTest`.

**Cost.** A salvage copies each lost segment once, and those of the older snapshot.
