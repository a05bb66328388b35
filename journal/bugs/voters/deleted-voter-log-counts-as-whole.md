# A voter went on writing to a deleted log

**Found by** an independent test of the voters.

**How it showed.** `log.*` was deleted on three running voters, one at a time, and the status stayed fully replicated. A restart then took the cluster from epoch 7 to 0, and none of 400 mentions could be read.

**Cause.** An fsync of an open file was taken for durability, [as in the bookie](../disks/deleted-log-counts-as-whole.md). Nor was the loss of the snapshot, or of the files of the terms, noticed.

**Fix.** `RecoveryFiles` holds open all that the next start would read. After each fsync, and once a second, the voter checks that each is in its place and has not been cut. If not, it writes the deleted or replaced ones again from their descriptors, and restarts.

A restart alone would lose everything if one job deleted the logs of all voters at once. A snapshot from memory would lack what is acknowledged and not yet applied. A file that was emptied in place needed [a further fix](emptied-voter-log.md). A folder that was replaced is left alone. The voter then catches up as one with an old disk does.

The check is `FileIdentity`. The file of rejects uses it too, and so does the bookie, which did not notice a journal or an entry log that was replaced. The log and the audit trail of `coref serve` do not need it, since each append opens the file by its name.

**Test.** The cases `deleted-voter-log-counts-as-whole` and `all-voters-lose-their-files`; `FailStopTxnLogTest`; `anEntryLogThatIsReplacedByItsCopyIsMissed`.

**Cost.** About eight calls of `stat` for each fsync of a voter.
