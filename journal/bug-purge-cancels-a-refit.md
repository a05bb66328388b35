# A purge took the place of a refit that was due

- **Showed:** `purge-cancels-a-refit`, found by a tester of the operator's tools. A new source's recall stayed at .86 and not .95, in a settled snapshot.
- **Cause:** a purge waited only for a refit that writes. Its own refit reviews no entity, but its model counted as fitted to the whole corpus, so no other fell due.
- **Fix:** a refit that is due begins at once, and the purge follows it. After a purge, growth is still counted from the last ordinary refit.
- **Test:** `PurgeStepTest.aRefitThatIsDueComesFirst` and `RefitControllerTest.growthIsStillCountedFromTheLastRefitThatHadAReview`.
- **Cost:** such a purge takes one refit longer.
