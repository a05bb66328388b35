# A correction undid a merge from which a stray had been removed

**Found by** an independent test of the decisions.

**How it showed.** With three strays removed, one revision undid 20 of 20 merges.

**Cause.** A merge's mentions were gathered only into the entity that had most of them. If that was the strays', nothing could move.

**Fix.** [One solver](../../one-solver.md) divides them into groups, and each group is gathered.

**Test.** `merge-falls-apart-beside-a-stray`, `RandomDecisionsTest`.

**Cost.** See that entry.
