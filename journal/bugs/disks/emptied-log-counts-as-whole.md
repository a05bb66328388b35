# A bookie went on writing to an emptied journal or entry log

**Found by** an independent test of the voters, as [their bug](../voters/emptied-voter-log.md) in another place.

**How it showed.** After `*.log` or `*.txn` had been emptied in place, the bookie went on, and counted as a whole copy.

**Cause.** It checked only that each name still led to the same file.

**Fix.** `GrowingFile` also reads back, once a second, the bytes that were the last at the check before. The bookie then saves what it has in memory, deletes a cut journal, restarts and is refilled.

**Test.** The case `emptied-log-counts-as-whole`; `anEntryLogThatIsEmptiedAndWrittenOnIsMissed`.

**Cost.** Two reads of 2 KB a second for each file. A cut that takes only what was written since the last check is not seen here. In an entry log, a read or the daily scrub finds it.
