# A contradicted merge did not name the decision against it

**Found by** an independent test of the decisions.

**How it showed.** `contradicts` was empty for 20 of 20 merges that a `different` on two mentions had broken.

**Cause.** Only decisions on entities were looked up.

**Fix.** [One solver](../../one-solver.md) lists each `different` between the merge's groups.

**Test.** `contradicted-merge-names-no-cause`, `RandomDecisionsTest`.

**Cost.** That `different` is now listed as `contradicted` too, as it is against any other `same`.
