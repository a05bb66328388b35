# A damaged entry log was never freed, and no purge ended on its node

**How it showed.** With its list of ledgers and an entry's length both damaged, the bookie logged `skipping the entry log` for ever. The documents admitted it.

**Cause.** BookKeeper has to scan a log to its end before it compacts or deletes it.

**Fix.** [Compaction goes by the index](rotten-entry-log.md), so damage between live entries does not matter. A live entry that cannot be read is fetched from another bookie first, also if its ledger has moved away.

**Test.** `BookieStorageTest.aDamagedLogIsFreedAndTheEntriesAfterTheDamageAreKept`, `anEntryThatCannotBeReadKeepsItsLogUntilItIsRepaired`.

**Cost.** None beyond that fix's.
