# An export kept replaced revisions that were cut short

- **Showed:** found by a tester of the operator's tools, in reading the code. If the admin right ended during their download, the export exited 0 with half a line.
- **Cause:** the 403 of the next try was taken for that of a reader.
- **Fix:** it fails the export once a download has begun.
- **Test:** `ClientTest.anExportFailsIfItsRightEndsWithinTheReplacedRevisions`.
- **Cost:** none.

A tester of that fix found that the right can also end between two files (`right-ends-between-two-files`), which left 464 of 1,000 revisions. An export now has all of those files or none (`ClientTest.soItDoesIfTheRightEndsBetweenTwoFiles`).
