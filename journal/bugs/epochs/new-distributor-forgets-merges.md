# A new distributor forgot that merges were owed

**Found by** a reader during the checks of 0.2.0. The merges that a day had put off waited for the next day, which cost disk.

**Cause.** The debt was a flag in memory.

**Fix.** Once it is idle, a new distributor tries to merge any snapshot that is large enough to have old segments.

**Test.** `DiskBudgetTest.aNewDistributorTriesOnceForTheMergesThatAnotherPutOff`. **Cost.** One idle attempt for each distributor, which is published only if it has merged something.
