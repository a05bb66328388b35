# Nearly full nodes kept a purge from ending

**Found by** an independent test of full disks.

**How it showed.** Two of six nodes had 350 MiB free, and each attempt failed for lack of room, though four had over a gigabyte for a few megabytes of data. With one such node no attempt failed, but the purge waited for that node for good.

**Cause.** There were two. The distributor took the lower quartile of the workers' room for that of all, which is 0 once a quarter of them are full. And a node wanted the 72 MiB for cleaning its disk on top of the 384 MiB that epochs leave free.

**Fix.** The room is the most that fits in equal parts on any three or more of the nodes, so a further node never lowers it. Refits and compaction use the same figure. Cleaning leaves only the last 128 MiB alone, and so needs 200 MiB. A node with less still holds up the end of the purge, since the rest is its voter's.

**Test.** The case `full-nodes-block-a-purge` and its control; `fullNodesDoNotHideTheRoomOfOthersThatCanHoldAllCopies`.

**Cost.** With very unequal disks, a refit that used to be given up may fill the small ones, whose shards then move. Cleaning may turn a nearly full bookie read-only.
