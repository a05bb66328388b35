# The status, or a scrape of the metrics, ended a large cluster's gateway

**How it showed.** With 400,000 ledgers the server ran out of memory, and the status was never answered.

**Cause.** The count of under-replicated ledgers held all metadata, and had five seconds. A drain used the same count, and the search for lost ledgers and two checks for blobs held as much.

**Fix.** All go through the metadata in batches, or hold ids in arrays. One count runs at a time, in the background. The status waits two seconds for it, and otherwise gives the last one; if that is old or was for other bookies, `short_of_copies` is at least 1.

**Test.** `UnderReplicatedCountTest`; the batches, `BookieFaultsTest.aBookieStartsWithMoreMetadataThanItsHeapHolds`.

**Cost.** A large cluster shows its full margin one count later, and a count may be some minutes old while the same bookies are up.
