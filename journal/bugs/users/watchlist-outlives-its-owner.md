# A watchlist outlived its owner

**Found by** the testers' report on rights.

**How it showed.** A first list that was being stored during its owner's removal stayed, 9 times of 10, and a later user of that name read it. So did the lists of a user whom `restore --time` left out. A revoked shared token's lists stayed too.

**Cause.** A removal that saw no list wrote nothing, so the write under way did not start over.

**Fix.** A removal always writes the table of lists. A restore drops the lists of those it leaves out. **Cost:** one more write for a removal, and two more reads for a new user.

**Test.** `watchlist-outlives-its-owner`, `WatchlistsTest`. See also [the removal that is cut short](cut-removal-leaves-the-watchlists.md).
