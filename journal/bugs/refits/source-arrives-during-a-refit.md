# A source that arrived during a refit never got its own

- **Showed:** `source-arrives-during-a-refit`, found by a tester of the fix of `purge-cancels-a-refit`. Its recall stayed at .87 and not .96, in a settled snapshot.
- **Cause:** the new model had not seen it, but began with no count of unknown mentions.
- **Fix:** it takes over the old model's count.
- **Test:** `RefitControllerTest.aPurgesRefitHasAReviewIfOneWasDueAndElseLeavesGrowthCounted`.
- **Cost:** a source that the new model does know can bring one more refit. One that arrives while an automatic refit is on trial had [a bug of its own](source-arrives-during-a-trial.md).
