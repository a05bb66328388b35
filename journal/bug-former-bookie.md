# Data was offered for salvage while a running node had all of it

**How it showed.** A node was drained and put back. When the other three lost their files, 37 ledgers were listed as lost, and it had all 37.

**Cause.** Only a ledger's present three bookies were asked.

**Fix.** The distributor asks all running bookies before it lists a ledger or salvages an entry, and puts one that has the entry back among the three. A refilling bookie asks them all too. A former holder that is down is not named in `down_nodes`: nothing records it.

**Test.** `BookieFaultsTest.aCopyThatHasMovedAwayIsFoundWhenTheOthersAreLost`.

**Cost.** One request to every bookie for each entry that its three cannot give. No ledger is listed while any registered bookie is silent.
