# A node never became ready: not reproduced

- **Showed:** Once, `cluster up --nodes 16` on a busy machine ended with "node7 is not ready after 600 s". All servers had failed to reach ZooKeeper at first. This one then had Curator inject a session expiration twice. Its reason for not being ready was not recorded.
- **Read:** `PlacementCache` and `PlanZnode` use Curator's cache, which adds its watch and reads again at every reconnection. `MembershipCache` refreshes at each change of the connection and after each failed read. `FolderWatch` lists anew for a new session. `HedgedSessions` and `LatestSnapshotTracker` keep no watch. An exception would end `ShardPreloader`'s timer silently, but nothing in it was found to throw.
- **Tried:** 18 rounds on three nodes of 0.3.0, at a load of about 85 on 32 cores. Each paused all voters for 12 to 32 s while all servers started anew, and every second round then paused the servers twice. Curator injected 53 expirations, twice in one start on two servers. All 54 starts became ready within 6 s of the last pause. A first founding and more nodes were not tried.
- **Changed:** `cluster up` now says why the node is not ready: the answer of its `/readyz`, that it has not joined, or that voters are missing. The cause is still not known.
