# Several large chains of "same" kept every purge from finishing

- **Showed:** `chain-stops-a-purge`, found by a tester of the fixes of the stalls. On a heap of 128 MiB its refit was given up again and again.
- **Cause:** a slice rewrites the whole row of each entity that it touches, and two such rows exceeded a task's budget. That pass has no mentions to halve.
- **Fix:** for a purge it runs without the budget, as a single decision does. If the heap itself is too small, the refit is still given up.
- **Test:** `EpochBuilderTest.thePurgesRefitIsNotGivenUpForASliceThatOverflows`.
- **Cost:** none.

The purge of the case now ends. The case still fails, since it also asks that no other refit is given up: without a budget, those could exhaust the heap ten times before epochs go on.
That is part of the known issue on chains.
