# A purge dropped the search that an epoch had carried over

- **Showed:** by reading, and in the test. Under a feed, each step lost the candidates that the epoch before had left unscored, and the next snapshot could call itself settled without them.
- **Cause:** their table was dropped for the hashes in it. But every search replaces all its rows, so none is older than the purge's refit.
- **Fix:** it is dropped only if every mention is erased, when no search runs.
- **Test:** `PurgeStepTest`.
- **Cost:** none.

By reading, and with no test: a fit that a failed first step had begun could outlive an epoch with a further erasure, and serve the next attempt. It is now forgotten as soon as the snapshot has no such refit.
