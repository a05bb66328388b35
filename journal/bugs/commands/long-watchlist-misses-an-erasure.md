# A long watchlist missed an erasure

- **Showed:** `long-watchlist-misses-an-erasure`, found by an independent test of the clients and connectors.
- **Cause:** its parts were read at different epochs, and labelled with the first. From there, a gain and the later loss cancelled out.
- **Fix:** `POST /v1/changes` takes `to`, and Python reads all parts at the first one's epoch. Asking again until they agree might never end beside a feed.
- **Test:** that case.
- **Cost:** a call that outlasts the retention of that epoch raises `Expired`.
