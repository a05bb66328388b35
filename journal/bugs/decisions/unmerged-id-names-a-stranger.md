# After a revocation, the absorbed entity's id led to the other person

**Found by** an independent test of the pages.

**How it showed.** The old link showed an entity with none of her filings.

**Cause.** A redirect never changed once it was written.

**Fix.** A revocation notes up to 1,024 mentions of each side on each shard. At the end of the epoch, `UnmergedIds` leads a side's retired id to the entity that has most of them. Giving the id back was ruled out, since a retired id is never used again.

**Test.** `unmerged-id-names-a-stranger`.

**Cost.** Two short stages in such an epoch. The feed of changes does not list the new successor, so a salvage that recovers redirects from the feed gives the old one. Mentions that leave in any other way do not take the redirect along. [One rule](../../retired-ids.md) has since replaced this fix.
