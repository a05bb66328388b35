# A write that was lost before its third disk was confirmed

**How it showed.** Found by reading the code. With three voters, a write is committed on two. If those lose their disks while the writer is paused, the writer's session lives on at the third, which never had the write.

**Cause.** [`ThreeDisks.await`](two-of-three-disks.md) proves that *what the tree has now* is on three disks, and not that the tree still has the caller's write.
The same held for a distributor on the third node, without any pause: it could publish an epoch whose ledgers had lost their metadata.

**Fix.** Whoever confirms a write reads it again after that wait: an append its stream and a new ledger, the trail its record, a change of users its version, a bookie its mark, and an upload or an archive its ledger.
A distributor reads the ledgers that are new in its epoch, and gives up its post if one is gone.
Comparing ZooKeeper's terms lost to this: it would refuse sound writes after each restart of two voters.

A decision also waits for its ticket, which could otherwise be given out again, to a revocation that it would then outrank. A change of users does not: a right must be revocable while a voter is down.

**Test.** `StorageFaultsTest.aWriteThatIsLostBeforeItsThirdDiskIsNotConfirmed`, which undoes the writes while their writers wait.

**Cost.** One more read of ZooKeeper for each group of appends and each audit record, and one for each new blob of an epoch. A decision takes one more transaction. While one of three voters is away, a restore takes no uploads.

**Left out at first,** and found by reading the code: the blob of a manifest's archive, and the parts of a large manifest. A publish now checks both (`ClusterStorageTest`, for the archive).
Tickets were checked too weakly: see [their own bug](../users/ticket-on-two-disks.md). The test now repeats its round until the writers were still waiting when they were undone.
