# A watchlist misses a retired id that has moved

**Found by** an independent check of the promises.

**How it showed.** After a merge was revoked, its retired id opened other mentions, and a watchlist on that id was empty.

**Cause.** `Watchlist` follows the newest redirects, and not those at `from`. A redirect never moved until revocations began to lead ids back to their mentions.

**Fix.** Each epoch logs where the ids that it redirects had led before, for the same 30 days as the changes of mentions. A watchlist starts from where the id led at `from`. If the id has parted from that entity, it compares the members of the two. The feed of changes has the new kind `redirected`.

**Test.** `watchlist-misses-a-revoked-merge`, `watchlist-misses-a-corrected-merge`, `RetiredIdsTest`, and the watchlists of `random-histories`.

**Cost.** Up to 2,000 more reads for an id that has parted from its entity. Followers of the feed meet a new kind.
