# A suspended machine kept its leases on the epoch and the tokens

**How it showed.** It was found by reading the code. A gateway that resumed could answer from an old epoch for 1.5 s (6 s in a large cluster), and accept a revoked token for 5 s.

**Cause.** Both leases were timed by the monotonic clock, which stands still during a suspension. A first fix also counted the jumps of the wall clock, but a hypervisor can hide a pause from both.

**Fix.** There are no leases. Each request waits for a quorum round that began after it did: one for the table of users, unless it has the admin token, and one for the epoch. Concurrent requests share them.
Tokens that the last table did not know share one round in 100 ms.

**Tests.** `ClusterStorageTest.aReaderThatIsCutOffAnswersNothingFromWhatItKnew`, `UsersTest.amongSeveralGateways...`. No real machine was suspended.

**Cost.** On a cluster a query takes one or two round trips more, each with an fsync on the voters. [An earlier measurement](../../reading-the-newest-epoch.md) gave 2 ms for a round, and 43% of a core on each voter at 2,000 queries a second.
While ZooKeeper elects a leader, queries wait or get 503 from the first moment. In return a revocation no longer takes 5.5 s, and no epoch waits for a dead gateway.
