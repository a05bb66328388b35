# Data was offered for salvage while a running node had all of it

**How it showed.** A node was drained and put back. When the other three lost their files, 37 ledgers were listed as lost, and it had all 37.

**Cause.** Only a ledger's present three bookies were asked.

**Fix.** The distributor asks all running bookies before it lists a ledger or salvages an entry, and puts one that has the entry back among the three. A refilling bookie asks them all too.

**Test.** `BookieFaultsTest.aCopyThatHasMovedAwayIsFoundWhenTheOthersAreLost`.

**Cost.** One request to every bookie for each entry that its three cannot give. No ledger is listed while any registered bookie is silent.

**A former holder that is down** was not named in `down_nodes`, so a salvage could give up what it still had (found by reading the code). A ledger's metadata now lists who held it before a move, and each of those that cannot be asked is named.
The test is `BookieFaultsTest.aNodeThatIsDownIsNamedForACopyThatHasMovedAwayFromIt`. It costs one more write and about 70 bytes for each ledger that is moved, and a salvage needs `--nodes-are-gone` for a node that was replaced long ago.

**Open** (`BookieFaultsTest.butNotIfAnOlderVersionHasMovedIt`): version 0.1 overwrote a ledger's holders when it moved a copy, so only the stopped node's own disk knows of it.
Naming every node that ever was a member would take a list that this version did not keep either. An upgrade [writes the record anew](bug-salvage-without-a-footer.md) and empties the old log, which leaves the old archives of the audit trail.
