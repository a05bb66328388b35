# An error in reading chose a file's format

**Found by** an independent test of the connectors.

**How it showed.** After four 503s, lines of NDJSON were stored as a table's rows. Sound Parquet was called cut short.

**Cause.** Four readers took any `IOException` for a fact about the content.

**Fix.** They catch only the errors of bad content. `ParquetInput` marks those of the source, since the library wraps them.

**Test.** `s3-slowdown-makes-lines-a-table`, and `OrdinaryFilesTest.aFailureToReadIsNoFaultOfTheFile`.
