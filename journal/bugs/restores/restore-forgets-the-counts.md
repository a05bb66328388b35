# A restore forgot what counted towards the next refit

- **Showed:** found by a tester of the refits, by reading, and then in the test. A new source that was below the threshold at the export had to reach all of it again, and so might never get its refit.
  Growth too was counted from the restore, so a model could come to serve four times its corpus, and not twice.
- **Cause:** an export had the model, but not the counts that the manifest keeps beside it.
- **Fix:** a snapshot's description, and so `snapshot.json`, has them as `fit`, and the restore goes on from there. No digest covers them, so figures that would change the restored epoch, or name a source that the model lacks, are passed over.
- **Test:** `RestoreTest.whatCountedTowardsTheNextRefitGoesOnCounting`, and `StagedRestoreTest.figuresThatNoSettledSnapshotHasNeitherChangeTheRestoredEpochNorStopIt`.
- **Cost:** one more field in snapshots and in `POST /v1/restore`. An export of an older version lacks it, and its counts begin anew as before.
