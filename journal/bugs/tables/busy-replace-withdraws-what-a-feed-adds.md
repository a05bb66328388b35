# A replacement on a busy service withdrew what a feed added

**Found by** the tester of the fixes to the record.

**It showed** while an epoch ran: five mentions that were added 3 s after the command had begun were withdrawn.

**Cause.** The command's snapshot is cut only when that epoch has ended, and no row said when it had come.

**Fix.** The command [marks the log](../../replacing-a-source.md#marking-the-log), and lists only what came before the mark.

**Test.** The case of this name, `cluster-lists-what-came-before-a-replacement`, `LateWithdrawalTest` and `ClusterStorageTest`.
