# A timed export of a new, empty service replaced the only backup

- **Showed:** `empty-service-replaces-backup`, found by a tester of the operator's tools. It exited 0, and so did `verify`.
- **Cause:** nothing compared the two exports.
- **Fix:** an export of a later epoch and more mentions than the service has now is not replaced. The first fix spared an export that names its epoch, as slices must: a second tester showed that (`empty-slices-replace-backup`).
- **Test:** `ClientTest.anEmptyServiceDoesNotReplaceTheBackup`.
- **Cost:** reusing a folder for another, smaller service can exit 2.
