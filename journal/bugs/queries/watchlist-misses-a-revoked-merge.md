# A watchlist misses a retired id that has moved

**Found by** an independent check of the promises.

**How it showed.** After a merge was revoked, its retired id opened other mentions, and a watchlist on that id was empty.

**Cause.** `Watchlist` follows the newest redirects, and not those at `from`. A redirect never moved until revocations began to lead ids back to their mentions.

**Fix.** None yet. Undoing that change would bring back the worse bug, an old id that opens another person.

**Test.** `watchlist-misses-a-revoked-merge` and `watchlist-misses-a-corrected-merge`, which are expected to fail.
