# A follower of the changes was not told of a restore

- **Showed:** after a 200 it had 20 entities that did not exist.
- **Cause:** the history was said to begin just before the restored epoch, which was an epoch of the lost service.
- **Fix:** `/v1/changes` answers 410 from any epoch below the restored one but the export's own.
- **Test:** `RestoreTest.slicesFromSeveralMachines…`.
- **Cost:** None.
