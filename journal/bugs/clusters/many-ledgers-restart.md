# From about a billion mentions, no bookie survived its start

**How it showed.** With 400,000 ledgers in the cluster, a bookie ran out of memory 25 s after each start.

**Cause.** It held the metadata of all ledgers, to find its own.

**Fix.** Metadata is read 256 ledgers at a time (`LedgerZnodes.forEach`), and only the ids of the bookie's own are kept: in the repair, the rebuilding, the spreading over zones and the purge. A listing takes eight bytes a ledger.

**Test.** `BookieFaultsTest.aBookieStartsWithMoreMetadataThanItsHeapHolds`.

**Cost.** A bookie's own ledgers are read twice. Each start still reads all metadata once, and the bookie is in `refilling` meanwhile.
