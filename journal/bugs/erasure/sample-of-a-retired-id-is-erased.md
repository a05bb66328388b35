# A retired id of a very large entity answered 404 while it had mentions

**Found by** the design of [retired ids](../../retired-ids.md), which accepted it.

**How it showed.** An entity of 6,000 mentions on three shards was retired. Once the first 1,024 on each shard were erased, its id led nowhere.

**Cause.** Only that sample kept the id.

**Fix.** Every mention keeps it, and the sampling is gone.

**Test.** `RetiredIdsTest.aVeryLargeEntityIsFollowedToItsLastMention`.

**Cost.** A row of about ten bytes for each further mention of a retired entity.
