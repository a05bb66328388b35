# A merge was broken although all decisions could be obeyed

**Found by** an independent test of the decisions.

**How it showed.** A mention that only the evidence held in the merged entity kept a bound one out, 20 of 20 times.

**Cause.** Gathering only moved mentions in. Nothing took an obstacle out.

**Fix.** [One solver](../../one-solver.md). Of two groups in one entity that are different, the smaller leaves.

**Test.** `merge-broken-for-a-bystander`, `RandomDecisionsTest`.

**Cost.** See that entry.
