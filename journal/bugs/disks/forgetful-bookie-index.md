# A copy that no reader could get counted as whole

**How it showed.** After one flipped bit in the list of ledgers, a bookie said that it had every entry, and gave its stream to nobody. Two such nodes and an empty one lost 1,000 of 1,000 mentions.

**Cause.** The scrub read entries without the test that every real read makes first: whether the index has the ledger.

**Fix.** The scrub makes that test, and the index is [completed from the files](index-deletes-segments.md) at each start. A read that fails has its ledger scrubbed at once, and a bookie that finds an entry missing is in `refilling` again until it has it, or its other bookies have all said that they lack it too: that is counted under `lost`. Random damage showed one more such copy: BookKeeper fails every read of a ledger whose last entry is damaged, even if that one was never acknowledged and so is not checked. It no longer does.

**Test.** `BookieStorageTest.whatAnIndexHasForgottenIsKeptAndFoundAgain`, `anEntryThatCannotBeReadKeepsItsLogUntilItIsRepaired`, `aDamagedLastEntryDoesNotFailTheLastConfirmedOne`.

**Cost.** The status lacks the full margin while a running bookie repairs itself.
