# A restore or a purge hid a placeholder

- **Showed:** `placeholder-across-a-restore`, found by a tester of the operator's tools. With 48 holders before and 48 after, an identifier was not listed, and 960 companies were 904 entities.
- **Cause:** the counts of values began again at zero: an export has none, and a purge drops them.
- **Fix:** both count the stored mentions again.
- **Test:** `StagedRestoreTest.theHoldersOfValuesAreCountedAlsoIfTheExportsModelIsKept` and `PurgeStepTest.aStepCountsTheHoldersOfValuesAgain`.
- **Cost:** one more scan of the mentions in a restore, and one in each of a purge's rewriting steps, of which there are up to eight. Not timed.
