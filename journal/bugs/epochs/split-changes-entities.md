# A split of the shards moved mentions

**Found by** an independent test of splits.

**How it showed.** 68 and 96 of a million mentions changed their entity.

**Cause.** A settled snapshot may leave some probes to the next epoch, and the split's epoch made them.

**Fix.** After a snapshot with no search left, only an epoch that reads mentions or decisions, or reviews under a new model, takes them up.

**Test.** `split-changes-entities`.

**Cost.** Those probes wait for the next input, or for the idle search.
