# Several large chains of "same" kept every purge from finishing

- **Showed:** `chain-stops-a-purge`, found by a tester of the fixes of the stalls. On a heap of 128 MiB its refit was given up again and again.
- **Cause:** a slice rewrites the whole row of each entity that it touches, and two such rows exceeded a task's budget. That pass has no mentions to halve.
- **First fix:** a purge's pass ran without the budget. Other refits were still given up. Lifting the budget for all made the case hold, but by luck: five passes ran out of memory.
- **Fix:** an epoch takes its slice of only as many chains as the heap can hold together, and the slice is repeated for the others (`LongChains`). A small corpus with more is not refitted at once.
  The last pass runs without the budget if it still exceeds it. That pass never refits at once either, which had a refit of 10,000 wide mentions fail as it had before.
- **Tests:** the case, also with twelve chains. In `EpochBuilderTest`, `thePurgesRefitIsNotGivenUp...`, `norIsOneThatWasAskedFor` and `aRefitRewritesNoMoreChains...`; `QuarantineTest.aRefitThatTheHeapCannotHoldAtOnce...`.
- **Cost:** one more stage for each slice, and two if it has decided mentions. A slice takes an epoch for each heap's worth of chains.

**The case's set-up.** Its chains come so near [the heap's limit](../decisions/chain-beyond-the-heap.md) that some decisions get a 429. It sends those again. All 4,995 are then taken, and any other refusal still ends it.
