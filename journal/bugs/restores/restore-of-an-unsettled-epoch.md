# A restore dropped the work that its snapshot had left

- **Showed:** `restore-of-an-unsettled-epoch`, found by a tester of the operator's tools. A bank that was being merged in steps stayed two entities, in a snapshot that said `settled`.
- **Cause:** an export has neither the search that was carried over nor the refit under way.
- **Fix:** the command tells the service that the snapshot was not settled. The restored epoch is then the export as it is, but not settled, and a refit follows, whose review searches from every entity.
- **Test:** `StagedRestoreTest.anExportThatWasNotSettledIsShownAsItWasAndThenRefitted`.
- **Cost:** that refit, and one more field in `POST /v1/restore`.
