# Deleting blobs while distributors come and go

A node's copies, in the last paragraph, are now the exception: it [reads its bookie's files](three-copies.md).

**The problem.** Duplicate tasks and failed attempts leave blobs that no snapshot names. So does an
attempt that is about to be published. A distributor that was paused may wake up and collect, and a
publish may take effect after its caller has given up. There were no rival designs to measure here;
this is the reasoning, and `EpochLoopTest` has a case for each part.

**Each blob carries the epoch that it was written for.** Take any published snapshot L. Later ones
consist of L's blobs and of blobs for later epochs. So a blob for L or earlier that no retained
snapshot up to L names is garbage for good, however stale L is. That needs no lock, no lease and no
grace period on a clock. The one trap: a rival may have retired L itself, so L always counts as retained.

**An unknown outcome is settled by offering the same snapshot again.** Building another could lose to
our own late write, and would look like being deposed.

**What the rule missed.** It never touches blobs for the epoch being built. Rereading the loop, we saw
that while attempts keep failing, say because no server can load a shard, each leaves a full delta on
three disks until they are full. Before a retry the distributor now lists the blobs, *then* has
ZooKeeper confirm that it still leads, then reads the newest epoch, and deletes the listed blobs of
later epochs. Whoever they were written for can no longer publish.

**A node's copies** are shared by the executor and the shard server, which do not talk to each other.
Each touches the files that it has open, and deletes those whose time stamp it has seen unchanged for
a minute. The stamp's value decides nothing, and a mistake costs one fetch.
