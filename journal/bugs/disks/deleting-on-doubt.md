# A bookie deleted on the word of any ZooKeeper, and of its own index

**How it showed.** Whenever a wrong tree led, if only for three seconds, sound bookies deleted every ledger that it lacked. That made the losses of `replaced-voter-returns`, `rotten-voter-snapshot`, `rotten-voter-log`, `disk-of-an-earlier-cluster` and `wrong-seeds` permanent.

**Cause.** BookKeeper's collector deletes what a listing leaves out. The cluster's id was compared once, at the start, and nothing compared histories.

**Fix.** BookKeeper's collector of ledgers is off. `LedgerCollector` deletes a ledger only if it is absent from two looks five seconds apart, each in the same answer as the disk's `HistoryMark`.
The mark is a znode of that disk with one numbered child, which the bookie replaces within a second of getting a new ledger, and before each deletion. Once three voters have it, the number goes to `bookie/mark`.
A foreign tree lacks the znode, an older one has a lower number, and one that skipped transactions has two children. The bookie then deletes nothing, purges nothing, resets nothing, and stays in `refilling`, until the right tree is back or the operator removes the file.
A highest epoch or zxid lost to this: a wrong tree passes both by going on. A tree that goes back by less than a second, and stays, is not noticed by this rule, and need not be: it can lack a ledger that was confirmed to anybody only if [three disks](../voters/two-of-three-disks.md) have gone back.
That is beyond the bounds, and the streams' lengths of that second are gone with it, whatever a bookie keeps. What it lacks otherwise is garbage.
For the local index, see [index-deletes-segments](index-deletes-segments.md).

When the right tree is back, the bookie checks all its copies as after a start. It used to trust its listing of the wrong tree, and called itself whole without them (found by reading the code).

**Test.** `BookieFaultsTest.nothingIsDeletedOnTheWordOfATreeWithAnotherHistory` and `aBookieChecksItsCopiesAgainWhenTheRightTreeIsBack`.

**Cost.** A bookie that gets new ledgers makes three transactions and one small synced write a second, less often in a large cluster. Space is freed after 5 to 10 s, not 0 to 10 (times the timeout factor of a large cluster), which a purge waits for too, and not while fewer than three voters are up. One new file, and two znodes for each disk that there has been.
