# `export --part` replaced a whole export, or another slice

- **Showed:** found by a tester of the clients, in reading the code. With one `--out` for all slices, only the last was left, and the earlier backup was gone.
- **Cause:** any earlier export counted as replaceable.
- **Fix:** both are refused.
- **Test:** `RestoreTest.aSliceReplacesNeitherAWholeExportNorItsNeighbour`.
- **Cost:** whoever goes over from whole exports to slices needs new folders.
