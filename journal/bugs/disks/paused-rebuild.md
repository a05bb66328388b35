# A ledger could name one bookie twice

**How it showed.** A bookie that woke from a long pause in mid-rebuild left a ledger on D, B and D, under the full margin.

**Cause.** BookKeeper applies its old choice to the new metadata, and our counts looked at sets of bookies.

**Fix.** `FolderLedgerManager` refuses to write such metadata. A ledger that has it from an older version counts as short of a copy; the double is replaced by an address where no bookie is, and rebuilt as any lost copy.

**Test.** `BookieFaultsTest.noLedgerComesToNameABookieTwiceAndOneThatDoesIsRebuilt`.

**Cost.** None.
