# A merge was listed as held while one of its mentions was quarantined

**Found by** an independent test of the decisions.

**How it showed.** The merge had `in_force: true`, and its two mentions were apart.

**Cause.** Quarantined mentions were left out when the merge's entities were counted.

**Fix.** `EntityOutcomes` counts them.

**Test.** `merge-with-quarantined-is-held`.

**Cost.** None.
