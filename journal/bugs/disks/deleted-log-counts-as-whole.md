# A bookie went on writing to a deleted journal or entry log

**Found by** a reading of the code.

**How it showed.** After `*.log` or `*.txn` had been deleted, the bookie went on acknowledging mentions into the deleted files.

**Cause.** `BookieFolders` noticed only a folder that was gone or empty. That of the entry logs also holds the indexes.

**Fix.** It checks the journal that is being written, and each entry log that has entries. The bookie flushes what it has in memory before it restarts, so even the loss of all three journals loses nothing.

**Test.** The case `deleted-log-counts-as-whole`; `anEntryLogThatAnotherProgramDeletesIsMissed`.

**Cost.** One `stat` a second for each entry log. A deletion still goes unnoticed for up to a second.
