# After an abandoned rebuild, one copy of a derived file was enough to publish

- **Found by:** a reading of the code.
- **Showed:** a copy that was lost during the next epoch was not made again before the publication.
- **Cause:** a rebuild that is short of room notes its epoch's number, and the ordinary epoch that took its place had the same.
- **Fix:** one copy is enough only for a snapshot that keeps no derived file of the published one.
- **Test:** `SegmentFaultsTest.oneCopyIsEnoughForARebuildButNotForTheEpochThatTakesItsPlace`.
