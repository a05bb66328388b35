# Decisions and erasures got a 503 when a voter restarted

**Found by** the fault checks of 0.2.0: ten of 52,928 requests, during `cluster restart`.

**How it showed.** After a first fix, one erasure of 250 requests still got a 503 at the moment of the leader's death.

**Cause.** Each takes several calls to ZooKeeper, and none was repeated when its session lost its voter. The first fix left out the transaction that stores the audit entry, which must not take effect twice. And an erasure is counted through BookKeeper's client, which repeats a request by itself: the repeat met the first one's witness, and was taken for a failure.

**Fix.** All of the calls are repeated for up to 4 s. That transaction also creates an ephemeral znode with a random name. A repeat fails on it, and then finds its records by the number of the transaction that made it. A count that meets its own witness is made again.

**Test.** The case `decisions-while-voters-restart`; `aRecordIsStoredOnceThoughItsConnectionBreaks` and `anErasureIsCountedThoughItsConnectionBreaks`.

**Cost.** One more transaction for each group of audit entries, which nobody waits for. During an outage such a request gets its 503 some seconds later.
