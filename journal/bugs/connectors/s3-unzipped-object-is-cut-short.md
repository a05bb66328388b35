# An object that the store unpacked was cut short

**Found by** an independent test of the connectors.

**How it showed.** Exit 0 with 9,531 of 20,000 rows.

**Cause.** Reading stopped at the listed size, and nothing checked that the answer was the range asked for.

**Fix.** `S3FileStream` requires that range, or its length, and otherwise names the cause.

**Test.** `s3-unzipped-object-is-cut-short`.
