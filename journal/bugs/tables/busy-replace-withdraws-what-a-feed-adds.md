# A replacement on a busy service withdraws what a feed adds

**Found by** the tester of the fixes to the record.

**It showed** while an epoch ran: five mentions that were added 3 s after the command had begun were withdrawn.

**Cause.** The command's snapshot is cut only when that epoch has ended.

**Fix.** **Open.** [The options](../../replacing-a-source.md#one-point-for-all-parts).

**Test.** The case of this name is expected to fail.
