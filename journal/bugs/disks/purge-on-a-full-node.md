# A purge waited for good for a node with under 200 MiB free

**Found by** an independent test of full disks: it is what [an earlier fix](full-nodes-block-a-purge.md) left.

**Cause.** BookKeeper leaves a journal or an entry log only when it is full. So the purge filled them with 72 MiB of zeros, on top of the reserve of 128 MiB. Epochs alone can fill a disk beyond that.

**Fix.** The purge lowers the journal's limit for one write, and raises BookKeeper's own flag for a new entry log. It needs room only to compact one entry log, and may take that from the reserve.
A restart of the bookie would begin new files too, without private fields, but would take its copies away meanwhile.

A later test of full disks found a second cause: RocksDB preallocated 71 MiB at the first write to the index of ledgers. That index now has a write buffer of 1 MiB, and not 64.

**Test.** The cases `purge-on-a-full-node`, with 20 MiB free, and `purge-on-a-fresh-bookie-needs-more-room`, with 79. The first fix alone passed that with 74, where the preallocation finds no room.

**Cost.** It reads or writes three private fields of BookKeeper's. A disk that another program has filled to its last 8 to 24 MiB still holds the purge up.
That is within the deadline's exception for disks without room. On a disk that was filled to its last byte, the status named the node and counted the erasure as pending, and the purge ended 2 s after room was made.
