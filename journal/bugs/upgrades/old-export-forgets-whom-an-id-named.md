# An id that was merged before the upgrade did not go back

**Found by** the design of [retired ids](../../retired-ids.md), which accepted it.

**How it showed.** In version 0.2.0, ten decisions on two mentions merged pairs of people. After the upgrade they were revoked, and 10 of 20 ids opened the other person.

**Cause.** That version did not record whom an id named. The upgrade took it only from the bindings of decisions on entities.

**Fix.** `LoggedMovesUpgrade` reads the log of changed mentions, which a data folder keeps for 30 days. It is not trusted in a salvage, which may have lost some of it.

**Still open** for an export, and for merges older than that log. No fix is possible there. Take A and B with one mention each, and the ids X and Y. Whether A had X or Y, the record after the merge is the same: both mentions are in X, Y leads to X, and the feed says that one mention moved.
An id's leading bits are no witness, since a part that splits off gets its id in the bucket of the old one. To answer 404 after each split would break the far more numerous links that are right.

**Test.** `old-merges-give-their-ids-back`. `old-export-forgets-whom-an-id-named` is expected to fail.

**Cost.** The upgrade reads the log and the assignments once more, or twice if a `same` has moved a mention.
