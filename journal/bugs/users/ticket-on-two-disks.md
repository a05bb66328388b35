# A ticket that was lost with two disks outranked a later revocation

**How it showed.** `ticket-on-two-disks`, found by a tester of an earlier fix. A client drew a ticket while one of three voters stalled, the two others lost their disks, and the counter went back.
Once it had passed that ticket again, the late try brought back a revoked decision and a right.

**Cause.** A ticket that was drawn ahead did not wait for three disks. And the wait that others had only compared numbers, so it passed if a lost ticket had been drawn again.

**Fix.** Such a ticket is drawn in one transaction with a *witness*, a znode with a random name (`ZooKeeperTickets`). A decision's ticket is given out only if its witness is still there after the wait for three disks.
A ticket for users cannot wait, since a right must be revocable while a voter is down. So it names its witness, which stays, and without that it outranks nothing.

Tickets from the zxid lost: two voters can use a term that the third never hears of, and that is then used again. So did refusing grants whose ticket was not confirmed in time: an honest retry would get a 409 after each outage.

**Test.** `StorageFaultsTest.aWriteThatIsLostBeforeItsThirdDiskIsNotConfirmed`, `ClusterStorageTest.aProvisionalTicketThatWasLostOutranksNothing`.

**Cost.** Two more transactions for a decision's ticket, and a 503 for it while one of three voters is away. In a cluster, tickets for users are large numbers in no order, and serve for no decision.
ZooKeeper keeps the last 1,000; an older one gets a 409 if its user was ever changed.
