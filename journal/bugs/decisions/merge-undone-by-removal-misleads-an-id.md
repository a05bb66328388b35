# A merge that was undone by removals left its id with the other person

**Found by** an independent test of the decisions.

**How it showed.** An analyst merged A into B, and set A's mentions apart again. A's id still opened B.

**Cause.** Only a revocation moved a redirect.

**Fix.** A retired id follows the mentions that it last named, whatever moves them.

**Test.** `merge-undone-by-removal-misleads-an-id`, `ids-return-however-a-merge-ends`, `RetiredIdsTest` and `random-histories`.

**Cost.** That of [the rule](../../retired-ids.md#cost).
