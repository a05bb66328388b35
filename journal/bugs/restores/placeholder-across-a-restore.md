# A restore or a purge hid a placeholder

- **Showed:** `placeholder-across-a-restore`, found by a tester of the operator's tools. With 48 holders before and 48 after, an identifier was not listed, and 960 companies were 904 entities.
- **Cause:** the counts of values began again at zero: an export has none, and a purge drops them.
- **Fix:** both count the stored mentions again.
- **Test:** `StagedRestoreTest.theHoldersOfValuesAreCountedAlsoIfTheExportsModelIsKept` and `PurgeStepTest.aStepCountsTheHoldersOfValuesAgain`.
- **Cost:** one more scan of the mentions in a restore, and one in each of a purge's rewriting steps, of which there are up to eight. Not timed.
- **The case was replaced.** With seed 40417 it found 944 entities for its limit of 948, and so did its control. An identifier is listed at 16 sampled holders, and a quarter are sampled: one of the ten had 14, which happens on one seed in six. The case now compares with a twin that had no restore.
