# A bookie was called whole, and then collected its live copies

**How it showed.** One bit flipped in the length of a trimmed entry. Twenty seconds after its check, the bookie deleted that entry log, with the headers of all its segments.

**Cause.** BookKeeper takes a damaged length for the end of the log, and believes the shortened list of its ledgers. The audit asked only the index. Compaction, which also scanned the log, could besides bring back a corrupt entry that had been replaced.

**Fix.** What a log holds is noted as it is written, and at a start is what the log or the index says. Compaction copies the entries that the index has in that log, and the log is deleted only when there are none. The audit reads each ledger's first and last entry. A length is checked against its file before memory is taken for it.

**Test.** `BookieStorageTest.aDamagedLogIsFreedAndTheEntriesAfterTheDamageAreKept`, `compactionDoesNotBringBackAnEntryThatWasReplaced`.

**Cost.** Each compaction looks up all entries of the log's live ledgers twice. A read from an entry log opens the file once more. The audit reads up to 512 KiB for each ledger.
