# A merge that was obeyed was listed as not in force

**Found by** an independent test of the decisions.

**How it showed.** 22 of 29 such merges had `in_force: false`.

**Cause.** The status was set before the sampling, and only for the merges of the batch. Gathering one could complete another.

**Fix.** [One solver](../../one-solver.md) judges all connected decisions together, and reads `in_force` from the assignment once nothing has to move.

**Test.** `obeyed-merge-listed-as-contradicted`, `RandomDecisionsTest`.

**Cost.** See that entry.
