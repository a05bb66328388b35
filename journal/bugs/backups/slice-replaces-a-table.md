# A slice replaced another table

**Found by** an independent test of the exports.

**How it showed.** Two slices that were exported to one Parquet file both exited with 0, and half of the mentions remained.

**Cause.** A file that `--out` names was always replaced.

**Fix.** A slice creates its file only if there is none, which in S3 is a conditional put.

**Test.** `slice-replaces-a-table`.

**Cost.** A script that writes a slice to the same file each day has to delete it first.
