# An idle service refused a watchlist

**Found by** an independent test of bursts and limits.

**How it showed.** With 64 shards on four cores, one watchlist of 1,000 entities since epoch 0 got a 503 in 8 of 10 tries.

**Cause.** It sent a request for each entity and shard, some 17,000, into a queue of 10,000.

**Fix.** `Watchlist` reads 50 entities at a time, and asks each shard once for the ids of all their mentions.

**Test.** The case `idle-service-refuses-a-watchlist`.

**Cost.** The 20 batches run one after another.
