# Segments that belong to their shard

[The manual](../docs/cluster.md#the-replica-store) says how the replica store works. This entry says why, and how it was first tested. [The next](only-the-replica-store.md) makes it the only store.

## The problem

Each segment was a BookKeeper ledger: two ZooKeeper transactions to write it, and one to delete it. A small epoch writes three files on every shard, so 4,000 shards with an epoch every 5 s would take 7,200 transactions a second, and 1.9 million znodes.
The collector, the status, a drain and every starting bookie listed them all. And a ledger moved only when its bookie was lost or drained, so new nodes freed no byte on the old ones.

## The decisions

The options that lost were argued, and not built.

| question | chosen | lost |
| --- | --- | --- |
| How does a node learn what to hold? | The distributor's collector has read the retained manifests anyway. It sends each node the lists of its own shards, unless their digest is unchanged | Each node reads the manifests. That repeats the rules of retention, leases, pins and stripping on every node, and has 1,000 nodes read every manifest |
| Where is a file? | With its shard's owners. The manifest names only substitutes. Nodes report what else they hold, and so become sources | Three names in each entry. Every move would then need an epoch, and would rename the stack in every cache |
| When may an old owner delete? | When three owners have read their copies, under the same version of the plan | "When three others have it." Two nodes with different plans then count on each other, and both delete. The simulation finds that in one seed of 30 |
| Which orders are believed? | Those of a term that continues the disk's, as with Kafka's leader epochs. It costs a few transactions for each distributor | The highest epoch, which [a wrong tree passes by going on](bugs/disks/deleting-on-doubt.md). A `HistoryMark` for each new file, at 600 transactions a second |
| Ids | Blocks of a counter in ZooKeeper, one for about 12,000 files | 24 random bits, as for ledgers. Without a znode nothing refuses a repeat, and at 4,000 shards one epoch in 250 would have one |
| Models, uploads and archives | A znode each, made before the bytes are sent | Listing them by asking the nodes. A restore's claim needs a listing that misses nothing |
| The folder | `bookie/blobs/`, as before. A migration moves no byte, and the cases and the checker run unchanged | A folder of its own, with hard links |
| Sending | One chunk of 512 KiB in flight for each copy, and a hard link for the writer's own. A small file is one round trip, one sync of the file, and a shared sync of the folder | A journal, which writes each byte twice. One file for several segments, which lives as long as the last |

## What it gains

Three local nodes with 256 shards, and six epochs of 400 mentions each, after 8,400. The stores ran in turn, on three seeds. The figures are for one epoch, and CPU is the sum over the nodes. The machine was busy, so the wall times say least.

| | ledgers | replicas |
| --- | --- | --- |
| ZooKeeper transactions | 1,949, 1,944, 1,963 | 29, 27, 27 |
| voters' CPU, s | 2.75, 2.37, 2.35 | 0.56, 0.42, 0.41 |
| workers' CPU, s | 5.83, 5.08, 4.93 | 4.96, 3.88, 3.98 |
| bookies' CPU, s | 1.85, 1.92, 1.59 | 2.22, 1.68, 2.18 |
| wall time, s | 4.07, 3.65, 4.02 | 3.14, 2.58, 2.84 |

The bookies are no cheaper. They take about 1 ms for each copy of a tiny file, which has its own call and its own sync. One call for all of a shard's files is the next thing to try. Large files were not timed.

## Old bugs in new forms

- A ledger was read entry by entry, so copies that were damaged in different places still gave the file. One checksum for the whole file would have lost that. `CopyMerger` takes each block from the majority, and tries the disputed ones.
- An archive of the trail has no checks of its own, so its znode has a checksum for each 256 KiB.
- [A purge missed an aborted restore's files](bugs/erasure/purge-misses-aborted-restore.md), whose epoch is far ahead. A node that was away when they were discarded would keep them. It now confirms a purge only once each of its files is explained, and asks for another discard.
- The collector declared a purge done once its listing had no older blob. That listing no longer has segments, so the check had become empty, and the nodes delete all that is older. Found by reading; it now asks the catalogue too.
- A bookie that could not start deleted `blobs/` once no ledger named it, and its collector deleted each file without a ledger. Either would have emptied the node. So would a node without the setting, which now refuses to start its bookie.
- **Lost files left the list at a takeover.** The checker's `salvage-one-shard` kills the distributor during a salvage. The next one had no reports yet, so it cleared the list and the consent, and `coref salvage` exited 0 with nothing done.
  Reports of unreadable ledgers were znodes, and outlived a distributor. Now a listed file stays listed until a node has it intact.
- A node whose bookie stayed down was still a member, and so stayed an owner, and its files kept two copies for good. Found by reading. It is now replaced after `--lost-after`, unless half of the nodes are silent.

## What has passed

The two `replicas-` cases ran on two seeds, and the rest once, on four cores of a machine with a load average of 60 to 180. The checker had six nodes, whose servers and workers used only the quick compiler.

| test | result |
| --- | --- |
| `ReplicaSimulationTest`, 30 seeds of 500 steps (`./test` runs 20) | No needed copy was deleted. It finds all eight planted bugs, and found none in the product. It does not cover the znodes, the migration, or the list of lost files |
| `replicas-take-over-ledgers`: a migration with a kill, damage, a purge | Holds. The kill comes within a second of the first orders, and so need not fall between two given steps |
| `replicas-follow-the-nodes`: 3 to 6 nodes, a drain, a node without a bookie | Holds. The fullest node had 1.01 times the mean, and all 37 files had exactly three copies |
| 3 to 6 nodes with 150,000 mentions | The first three went from 164 MB to 91 |
| `one-bit-costs-an-entry`, `emptied-while-draining`, `lost-audit-archive`, `drain-after-a-salvage`, `node-returns-during-salvage` | Hold, on the first version |
| `index-deletes-segments`, `swapped-disks` | Hold |
| `former-bookie` | Judges nothing, since the node has deleted what moved away |
| The checker, seed 1: `empty-disk`, `two-empty-disks`, `old-disk`, `most-disks-old`, `corrupt-segments`, `corrupt-segments-in-use`, `lose-all-segments`, `power-loss-on-all`, `power-loss-while-refilling`, `derived-ledgers-lost`, `record-ledgers-away`, `full-disk`, `purge-while-node-away`, `salvage-one-shard` | **Failed** in `progress`, twice. The other 27 groups passed, with 103,835 mentions acknowledged. One failure is the bug of the list, above. The other is open: see below |
| The checker, seed 1, after that fix: `salvage-one-shard` | No violation |
| The checker, seed 2, in three zones: `all-disks-full`, `freeze-disk-of-node`, `power-loss-and-two-empty-disks`, `gone-for-good`, `old-disk-after-purge`, `deposed-distributor-wakes`, `cut-zone`, `lose-all-segments`, `restore-under-kills` | **Failed** in `progress` and `available`: see below. The other 26 groups passed, with 76,899 mentions acknowledged |

**Two long waits are open.** Both followed a restart of all nodes, which is 30 processes on four cores.

- After `record-ledgers-away`, mentions waited 126 s for an epoch. Stopping and starting took 77 s of that, and the first epoch 49 s on cold workers. All nodes had their files 11 s into that epoch.
- After `lose-all-segments` they waited 176 s, and five erasures were then refused for the backlog. A Maven build shared the cores. It took 106 s until there was a distributor, and 65 s for its first epoch, of which writing segments took 5.

So the machine is the likely cause, but the ledger store was not run beside it to show that.
