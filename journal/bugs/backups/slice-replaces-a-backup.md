# An export replaced a backup by less than a backup

- **Showed:** with one `--out` for all slices, only the last was left, as a tester of the clients saw in the code. A tester of that fix found two more ways.
  In `half-renewed-slices` the service was lost between two slices of the nightly export, and the folders held two epochs, which cannot be restored. In `reader-replaces-a-backup` the replaced revisions and the trail went.
- **Cause:** any earlier export counted as replaceable.
- **Fix:** a slice replaces only the same slice of the same epoch, and a reader's export does not replace an administrator's.
- **Test:** `RestoreTest.aSliceReplacesNeitherAWholeExportNorItsNeighbour` and the two after it.
- **Cost:** a job that exports slices needs new folders for each epoch, and exits 2 until it has them.

A Parquet table still replaces the file that it is told to (`slice-replaces-a-table`). That is no bug: it is output, like that of `resolve`, and cannot be restored.
