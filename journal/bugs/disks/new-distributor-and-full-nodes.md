# A new distributor gave shards back to full nodes

**Found by** reading.

**How it showed.** Two of five nodes were full, and had lost their shards. After the distributor was killed, they served 12 again. No look-up failed. With only 100 MiB free the case showed nothing, so it leaves them 300.

**Cause.** Only the distributor's memory had the full nodes, and its successor makes a plan before any node has reported.

**Fix.** The stored plan lists them, at its end, where earlier builds do not look. A node stays on that list until it reports room.

**Test.** The case `new-distributor-and-full-nodes`.

**Cost.** The plan is written once more whenever a node becomes full, or gets room.

## The case went on failing now and then

The first guess was a race between the nodes' reports and the stored list. The distributors' logs showed two other causes.

**In the product,** only the plan of the files' owners went on from the list. A term's first placement of the serving copies was made as if no node were full. So at every takeover the full nodes were told to load 6 to 12 shards, until the second placement took that back half a second later. The first now reads the stored plan too.
The test is `DistributorTermTest.aTermsFirstPlacementGivesNoShardToANodeThatItsPredecessorFoundFull`. It costs a takeover two reads of ZooKeeper.

**In the case's set-up,** `leave_free` emptied its ballast before it wrote the smaller one. For that moment the disk really had room. If the node reported just then, it was rightly given shards, before any distributor was killed, and it kept those that it held whole.
That happened in two runs of three at a load of 50, and both failed. With a ballast that is shortened in place, and the fix above, three of three held at a load of 75, and no full node was told to load a shard.
So `leave_free` now resizes the ballast in place. The sizes, the limits and the checks of every case are as before.
