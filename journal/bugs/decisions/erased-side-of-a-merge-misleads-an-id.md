# The id of an erased side of a merge opened the other side

**Found by** an independent test of the decisions.

**How it showed.** A was merged into B, all of A's mentions were erased, and the merge was revoked. A's id opened B.

**Cause.** The revocation found no mention to follow, and left the redirect as it was.

**Fix.** A retired id leads nowhere from the epoch that erases the last of its mentions.

**Test.** `erased-side-of-a-merge-misleads-an-id`, `RetiredIdsTest` and `random-histories`.

**Cost.** That of [the rule](../../retired-ids.md#cost).
