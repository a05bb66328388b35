# A short epoch could be published with two copies of its files

**Found by** a review of the assumptions that the journal admits.

**How it showed.** It was found by reading. The distributor counted the copies of new files only if five seconds had passed since the last publish, and the test waited for those seconds first. It also counted a copy by its name, damaged or not.

**Cause.** To save a round of calls, it assumed that no disk is replaced in less time.

**Fix.** `UnpublishedCopies` runs before every publish. A copy counts if its node has verified it and it has not changed since; otherwise the node reads it now. Comparing the disks' identities would have been cheaper, but misses a single lost file. An owner that is silent still counts beside a copy that was found, as if it had died just after the publish, and the status then shows the shortage.

**Test.** `SegmentFaultsTest`, which no longer waits; `ReplicaScenariosTest.aNewFileThatWasDamagedBeforeThePublishIsNoCopy`.

**Cost.** Two calls to each node for each epoch, and a second for each epoch while a live node's store is paused.
