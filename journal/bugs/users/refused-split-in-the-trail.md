# A refused split was in the audit trail

**Found by** an independent test of the clients and queries.

**How it showed.** The trail had two splits, and none was accepted.

**Cause.** The entry was written before the request was checked.

**Fix.** It is written after the checks, and before the request is stored.

**Test.** `refused-split-in-the-trail`.
