# A purge took the place of a refit that was due

- **Showed:** `purge-cancels-a-refit`, found by a tester of the operator's tools. A new source's recall stayed at .86 and not .95, in a settled snapshot.
- **Cause:** a purge waits only for a refit that writes. Its own refit reviews no entity, but its model counted as fitted to the whole corpus, so no other fell due.
- **Fix:** if the old model calls for a refit when the purge's takes over, that has a review. Otherwise growth is still counted from the last review.
  A first fix had the purge wait for a refit that was due. Its tester showed that a feed can keep one due for ever (`refits-starve-a-purge`), and that a source can come too late for it (`source-arrives-as-a-purge-begins`).
- **Test:** `RefitControllerTest.aPurgesRefitHasAReviewIfOneWasDueAndElseLeavesGrowthCounted` and `PurgeStepTest.aPurgeDoesNotWaitForARefitThatIsOnlyDue`.
- **Cost:** such a purge waits for that review.
