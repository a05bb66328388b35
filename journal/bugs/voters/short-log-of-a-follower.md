# A flipped length could make a running follower forget an acknowledged write

Found by reading.

**Cause.** At a change of leader the follower rereads its log for what it has acknowledged and not yet applied. ZooKeeper takes a wrong length for the log's end, and the voter still counted as caught up.

**Fix.** `FailStopTxnLog` remembers the last transaction that it has synced, and ends the voter if the log no longer reaches it. After the restart it counts for nothing until it has caught up.

**Test.** `aRunningVoterNoticesThatItsLogEndsBeforeWhatItHasSynced`.

**Cost.** None.
