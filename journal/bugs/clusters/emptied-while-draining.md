# A drain never ended if the node lost its files meanwhile

**How it showed.** 12 of 49 segments stayed on two nodes.

**Cause.** A ledger was rebuilt by its first bookie that was up. An empty one does not know its ledgers, and a draining one cannot be refilled.

**Fix.** The first bookie that is up and stays is responsible. One that has had nothing of its own to rebuild for 30 s takes on the others' ledgers, which also covers a bookie that is read-only for a full disk.

**Test.** `BookieFaultsTest.aDrainEndsAlthoughTheBookieHasLostItsFiles`.

**Cost.** Towards the end of a long rebuild, two bookies may copy the same ledger.
