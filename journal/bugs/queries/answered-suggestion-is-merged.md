# A dismissed suggestion could still be merged

**Found by** an independent test of the answers.

**How it showed.** After a colleague's Different, Same on an open comparison or Merge in the queue was not refused.

**Cause.** The comparison did not ask again before it decided, and the queue sees only published decisions.

**Fix.** In part. The comparison now refuses if a snapshot has a new decision on its pair. An answer that still waits for its epoch is not seen, which takes a check in the service, so the case still fails.

**Test.** The case `answered-suggestion-is-merged`.
