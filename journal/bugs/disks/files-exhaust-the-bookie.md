# Nothing kept a node's files from exhausting its bookie's heap

**Found by** a review of the faults that the journal admits.

**How it showed.** It was found by reading. Under a long retention and a steady feed the number of files grows, and the bookie, which also keeps the ingest log, has an entry in memory for each.

**Cause.** Only the manual stated the limit.

**Fix.** The limit follows the heap, and is about 730,000 files on a node of 4 GiB. A first guess of 448 bytes for each, which the manual's million implied, left no margin: a folder of 200,000 files under changing orders exhausted a heap of 86 MiB, and ran in 100 MiB. At 80% of it the status warns. At the limit the node acts as if its disk were full: new files and their shards go to other nodes. If fewer than three take them, epochs fail with that reason until old ones have been retired.

**Test.** `ReplicaScenariosTest.anOwnerWithTooManyFilesActsAsIfItsDiskWereFull`. No cluster was run with a million files.

**Cost.** Epochs can wait for the retention.
