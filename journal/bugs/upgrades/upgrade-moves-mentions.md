# An upgrade moved mentions of a settled snapshot

- **Showed:** a developer found it while upgrading 40,000 generated mentions: 13 had another entity in the first epoch.
- **Cause:** version 0.1 left some entities for the next epoch's search in a snapshot that it called settled. The upgrade's epoch searched them.
- **Fix:** the upgrade of a settled snapshot drops those marks.
- **Test:** `SnapshotRebuilderTest.aSettledSnapshotOwesNoSearchAfterItsUpgrade`.
- **Cost:** one more pass, and those entities wait for the idle search or a refit.
