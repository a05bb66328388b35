# A new distributor gave shards back to full nodes

**Found by** reading.

**How it showed.** Two of five nodes were full, and had lost their shards. After the distributor was killed, they served 12 again. No look-up failed. With only 100 MiB free the case showed nothing, so it leaves them 300.

**Cause.** Only the distributor's memory had the full nodes, and its successor makes a plan before any node has reported.

**Fix.** The stored plan lists them, at its end, where earlier builds do not look. A node stays on that list until it reports room.

**Still open in part.** With the fix, on a busy machine, the two nodes once got 2 shards. No look-up failed. The cause is not known.

**Test.** The case `new-distributor-and-full-nodes`, which may fail in that way.

**Cost.** The plan is written once more whenever a node becomes full, or gets room.
