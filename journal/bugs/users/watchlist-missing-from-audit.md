# Watching a retired entity left no entry about it

**Found by** an independent test of the answers.

**How it showed.** `audit --about` found nothing for a watched entity that had been merged away.

**Cause.** `AnsweredEntities` took only the successor's id from the answer.

**Fix.** It takes every id of a watchlist, and those in the feed of changes, in decisions and in the quarantine.

**Test.** The case `watchlist-missing-from-audit`, and `AnsweredEntitiesTest`.
