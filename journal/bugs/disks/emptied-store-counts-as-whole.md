# A node whose folder was gone still counted as whole

**Found by** an independent test of the storage on real clusters.

**How it showed.** The contents of `bookie/` were deleted on one of three running nodes. A minute later it lacked 37 of 37 files, and the status had said "fully replicated" throughout.

**Cause.** The status counted the files that the node remembered having verified. The pass that would have corrected that memory failed first, and the failure was only logged. The folders were made only at a start.

**Fix.** Copies count only if the node's last pass was completed, and at most 30 s ago (`LocalReplica.summary`). That also covers I/O errors and a pass that hangs. The status names the node and the error under `warnings`. A bookie whose folders have vanished ends within a second, and its next start refills them: it would otherwise go on syncing the ingest log to deleted files.

**Test.** The case `emptied-store-counts-as-whole`; `aFolderThatIsGoneCountsForNothing` and `aFolderCountsOnlyAfterARecentPass` in `ReplicaScenariosTest`.

**Cost.** A pass that takes over 30 s raises a false alarm until it ends.
