# The review queue did not answer the suggestion that it showed

**Found by** an independent test of the pages.

**How it showed.** Decide and then Same, on a suggested merge, moved one filing, and the pair was offered again. Merge said "Done" after another analyst had ruled the pair different, and merged all but one mention.
A later page of the queue offered an answered suggestion again after a reload.

**Cause.** The comparison did not know that it was about a merge. The queue is held at one epoch, and its buttons looked neither at the newest snapshot nor at the decision's status.

**Fix.** Same on a suggested merge merges the entities. Merge and Split first ask whether the newest snapshot still makes the suggestion, and say so if their decision is not in force. Later pages mark the rows that are no longer suggested.

**Test.** Two in `acceptance/test_confidence.py`, in a real browser.

**Cost.** One request for each press, and one for each row of a later page if an epoch has passed.

**Still open.** Same on a suggested split binds two mentions only, so another cut of the entity may be suggested. No decision says that one entity is whole.
