# A retried change of a watchlist undid a later one

**Found by** the tester of clients and connectors.

**It showed** when an answer was lost: the retry removed an id that had been added since.

**Cause.** The retry gets a 409 from its own first try, and the clients then apply the change again.

**Fix.** The rule of [a retried draw](../tables/retried-draw-lets-the-earlier-load-win.md). A user's lists keep the idempotency keys of their last 64 changes, in 512 bytes at most, and a retry of one gets a 200. A try that is further behind gets a 409 without a version, so that no client makes the change again.

**Test.** The case of this name, and `WatchlistsTest`.
