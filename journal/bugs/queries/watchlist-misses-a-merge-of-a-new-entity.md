# A watchlist missed the merge of an entity that was younger than its `seen`

**Found by** the testers' report on wrong answers from the query side.

**How it showed.** The followed id opened five filings in place of one, and no report named them.

**Cause.** The entity had no mention at either end of the report's span, so its log came to nothing, and its successor was never read.

**Fix.** Such an id has gained all that it opens now. If it opens nothing, it is `unknown`.

**Test.** The case `watchlist-misses-a-merge-of-a-new-entity`.
