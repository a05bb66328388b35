# The tokens of a restore that 0.2.0 had staged were not suspended

- **Found by:** a review of upgrades.
- **Showed:** If the upgrade came during a restore, the backup's personal tokens were stored as valid, without `coref token confirm`.
- **Cause:** They were suspended when they were staged, which 0.2.0 had already done in its own way.
- **Fix:** They are suspended when they are stored.
- **Test:** `RestoredAccessTest.tokensThatAnOlderVersionHasStagedAsValidAreSuspended`.
- **Cost:** None.
