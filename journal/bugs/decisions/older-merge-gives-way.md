# An older merge gave way to a newer one

**Found by** an independent test of the decisions.

**How it showed.** A `different` across two merges broke the older in 40 of 40 cases.

**Cause.** The two mentions were taken back in the order of their gain.

**Fix.** [One solver](../../one-solver.md) applies every `same` in the order of age.

**Test.** `older-merge-gives-way`, `RandomDecisionsTest`.

**Cost.** See that entry.
