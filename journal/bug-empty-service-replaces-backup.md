# A timed export of a new, empty service replaced the only backup

- **Showed:** `empty-service-replaces-backup`, found by a tester of the operator's tools. It exited 0, and so did `verify`.
- **Cause:** nothing compared the two exports.
- **Fix:** unless an epoch is named, an export of a later epoch with more mentions is not replaced.
- **Test:** `ClientTest.anEmptyServiceDoesNotReplaceTheBackup`.
- **Cost:** reusing a folder for another, smaller service can exit 2.
