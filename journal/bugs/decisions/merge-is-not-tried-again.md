# A merge stayed broken after its obstacle had left

**Found by** an independent test of the decisions.

**How it showed.** 40 of 40 merges stayed broken with nothing against them.

**Cause.** The merge waited for the obstructing decision to end, and did not notice that its mention had moved.

**Fix.** [One solver](../../one-solver.md). Where a mention is no longer matters to whether a merge holds, so nothing waits.

**Test.** `merge-is-not-tried-again`, `RandomDecisionsTest`.

**Cost.** See that entry.
