# One bit in a bookie's index, and it deleted its intact segments

**How it showed.** With two bookies empty, the third deleted 37 of its 37 files at its start.

**Cause.** RocksDB drops the rest of a damaged log in silence. The bookie took each file that its index lacked for a crash's leftover, and BookKeeper does the same with entry logs.

**Fix.** Before the journal is replayed, every ledger that a blob's file or an entry log names is entered into the index, and so is each entry whose place the index has forgotten (`EntryLogContents`). An index that RocksDB calls corrupt, whenever it does, is dropped at the next start and made again in this way. Only ZooKeeper's word [deletes](deleting-on-doubt.md).

**Test.** `BookieStorageTest.whatAnIndexHasForgottenIsKeptAndFoundAgain`, for both indexes; `anIndexThatCannotBeOpenedIsMadeAgainAtTheNextStart`.

**Cost.** A start reads the headers in all entry logs, and looks each entry up twice: eight million look-ups for a terabyte of segments. Not measured at that size.
