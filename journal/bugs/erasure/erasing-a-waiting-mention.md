# A waiting mention could not be erased, and a mistyped id got no 404

**How it showed.** While epochs stalled, the erasure of an acknowledged mention got 503. Under a feed half of all such erasures did, and a mistyped id always.

**Cause.** The gateway waited five seconds for a snapshot that holds all that was acknowledged.

**Fix.** It searches the unpublished part of the log instead. A search that takes over five seconds gets a 503, and the next request for that id goes on from there.

**Test.** `ErasureTest.aMentionThatIsAcknowledgedAndInNoSnapshotYetIsErasedAndNotCalledUnknown`, which now gets both answers while the epochs are held.

**Cost.** Each erasure of an id that no snapshot has reads the backlog. With tens of millions waiting, that takes several requests.
