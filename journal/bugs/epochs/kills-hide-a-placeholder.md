# Three kills in one epoch let a placeholder merge strangers

- **Showed:** `kills-hide-a-placeholder`, found by a tester of the core. 500 people under one name were 328 entities in a settled snapshot.
- **Cause:** the third failure has the cut taken in isolated passes, whose mentions were never counted for common values.
- **Fix:** they are counted. The epoch's last pass lists what has surged, and takes apart what it has fused. The isolated passes still do not amend the model, since that might be what fails.
- **Test:** `CommonValuesTest.placeholdersThatComeInAnEpochThatHasKeptFailingAreListedByItsLastPass`, and the case.
- **Cost:** a scan of the sketches at the end of such an epoch. A kill in that last pass only has it [repeated](kills-end-a-merge.md). If it fails for good, the value is listed when it is next used, or by the next refit.

## The case on another seed

With `SEED=21` the killed run had 489 entities, and the undisturbed one 490. The further pair had one name, filing, employer, occupation and associate, and months of birth that differ in one digit. The case demanded that a random search find no more than in another run. It now allows one further pair, if the undisturbed service's model favours that pair too.
