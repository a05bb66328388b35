# An upgrade, or the loss of the model, dropped a refit

- **Showed:** found by a tester of the operator's tools, by reading, and then in the test. The next snapshot was settled, though no review had run.
- **Cause:** a rebuild that fits a model took that for the refit.
- **Fix:** a refit that was due or under way begins again after the rebuilt epoch. The count of unknown mentions is kept too, for a refit whose place a purge had taken (`rebuild-in-a-purge-drops-a-refit`, found by the fix's tester).
- **Test:** `SnapshotRebuilderTest.aRefitOutlastsTheLossOfTheModel`.
- **Cost:** that refit.
