# Data was offered for salvage while a running node had all of it

**How it showed.** A node was drained and put back. When the other three lost their files, 37 ledgers were listed as lost, and it had all 37.

**Cause.** Only a ledger's present three bookies were asked.

**Fix.** The distributor asks all running bookies before it lists a ledger or salvages an entry, and puts one that has the entry back among the three. A refilling bookie asks them all too.

**Test.** `BookieFaultsTest.aCopyThatHasMovedAwayIsFoundWhenTheOthersAreLost`.

**Cost.** One request to every bookie for each entry that its three cannot give. No ledger is listed while any registered bookie is silent.

**A former holder that is down** was not named in `down_nodes`, so a salvage could give up what it still had (found by reading the code). A ledger's metadata now lists who held it before a move, and each of those that cannot be asked is named.
The test is `BookieFaultsTest.aNodeThatIsDownIsNamedForACopyThatHasMovedAwayFromIt`. It costs one more write and about 70 bytes for each ledger that is moved, and a salvage needs `--nodes-are-gone` for a node that was replaced long ago.

**Version 0.1** overwrote a ledger's holders when it moved a copy. But it listed every node for the purges, by id, until an operator said that its disk was gone. A new ledger now bears a mark,
and for one without it every node of that list that cannot be asked is named (`BookieFaultsTest.alsoIfAnOlderVersionHasMovedIt`). The mark costs about 10 bytes a ledger, and a node may be named that never had the ledger, or by both its id and its address.
