# A cluster failed in a folder with an accent, and wrote outside one with a comma

- **Showed:** `José` never came up; with `cases,2027` the bookies wrote into `cases`.
- **Cause:** ZooKeeper reads its settings as Latin-1, and BookKeeper and Spark split paths at commas.
- **Fix:** the paths in `zoo.cfg` are escaped. A path with a comma exits 2.
- **Test:** `LocalClusterFolderTest.aCommaIsRefusedBeforeAnythingIsWritten`; the case for the accent.
- **Cost:** None.
