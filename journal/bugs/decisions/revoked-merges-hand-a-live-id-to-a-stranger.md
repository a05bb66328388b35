# A revocation gave a live id to the other side

**Found by** an independent test of the decisions.

**How it showed.** A was merged with B, C with D, and then the two results. After the first, third and second merge were revoked, 24 of 160 ids opened somebody else.

**Cause.** The second revocation left A, B and CD. A's id had outlived all merges, and went to CD as the largest part.

**Fix.** In an epoch that revokes a merge, each of its ids that still lives goes with the mentions that it named before the merge. Those that an earlier merge had brought in count last.

Letting only an id's own mentions count in every split was ruled out. An entity that grew from two mentions by many merges would lose its id if those two were set apart.

That mechanism has since been replaced by [the rule](../../retired-ids.md#an-id-that-survives-a-merge) for every id that survives a merge.

**Test.** `revoked-merges-hand-a-live-id-to-a-stranger`.

**Cost.** This is the one exception to "the largest part inherits the id". It takes no further stage.
