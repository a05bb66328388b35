# Segments that belong to their shard

[The manual](../docs/replica-store.md) says how the replica store works. This entry says why, what has been tested, and what remains before it can be the default.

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
| Which orders are believed? | Those of a term that continues the disk's, as with Kafka's leader epochs. It costs a few transactions for each distributor | The highest epoch, which [a wrong tree passes by going on](bug-deleting-on-doubt.md). A `HistoryMark` for each new file, at 600 transactions a second |
| Ids | Blocks of a counter in ZooKeeper, one for about 12,000 files | 24 random bits, as for ledgers. Without a znode nothing refuses a repeat, and at 4,000 shards one epoch in 250 would have one |
| Models, uploads and archives | A znode each, made before the bytes are sent | Listing them by asking the nodes. A restore's claim needs a listing that misses nothing |
| The folder | `bookie/blobs/`, as before. A migration moves no byte, and the cases and the checker run unchanged | A folder of its own, with hard links |
| Sending | One chunk of 512 KiB in flight for each copy, and a hard link for the writer's own. A small file is one round trip, one sync of the file, and a shared sync of the folder | A journal, which writes each byte twice. One file for several segments, which lives as long as the last |

## Old bugs in new forms

- A ledger was read entry by entry, so copies that were damaged in different places still gave the file. One checksum for the whole file would have lost that. `CopyMerger` takes each block from the majority, and tries the disputed ones.
- An archive of the trail has no checks of its own, so its znode has a checksum for each 256 KiB.
- [A purge missed an aborted restore's files](bug-purge-misses-aborted-restore.md), whose epoch is far ahead. A node that was away when they were discarded would keep them. It now confirms a purge only once each of its files is explained, and asks for another discard.
- The collector declared a purge done once its listing had no older blob. That listing no longer has segments, so the check had become empty, and the nodes delete all that is older. Found by reading; it now asks the catalogue too.
- A bookie that could not start deleted `blobs/` once no ledger named it, and its collector deleted each file without a ledger. Either would have emptied the node. So would a node without the setting, which now refuses to start its bookie.

## What has passed

The simulation, and the cases `replicas-take-over-ledgers` and `replicas-follow-the-nodes`, are part of `./test`.
