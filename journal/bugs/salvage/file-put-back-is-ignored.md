# `serve` ignored a missing file that was put back while it ran

- **Showed:** `file-put-back-is-ignored`, found by a tester of the operator's tools. It stayed listed as lost, and the salvage that the status advised gave up its mentions.
- **Cause:** the blobs were listed, and a log file was searched for its entries, only at the start.
- **Fix:** an unknown blob is looked for, and a damaged log or audit file is searched again when it changes.
- **Test:** `LocalStorageTest.filesThatWereMissingAtTheStartAreUsedOnceTheyArePutBack`.
- **Cost:** none.
