# Manifests in pages of changes

## The problem

At 4,000 shards with 120 entries each, a manifest takes 6.9 MB, and about 29 MB once parsed. A steady feed changes three entries a shard. Yet in every epoch:

- the distributor encoded all of it, and ZooKeeper logged it. Only two fitted the budget, so another was read back and written to a blob;
- the workers reported their whole stacks, and the distributor sent each to two servers;
- every gateway read a hash for each stack, 32 KB in all;
- a server that had missed its stack parsed the whole manifest, and could keep eight of them in a heap of 384 MB.

## Options

| | | |
| --- | --- | --- |
| One delta for each epoch, with every 64th shard in full | Version 5 had this encoding, and never stored it | One stack needs up to 64 whole deltas, about 19 MB by estimate. That is worse than the whole manifest |
| The changes since a base, not since the last epoch | Two reads for any stack | About three times the bytes by estimate, since all young segments are repeated. Not built |
| A server asks a peer or the distributor | No load on ZooKeeper | Both holders may have restarted, and queries must go on without a distributor. So it needs a stored form anyway. Not built |
| **Pages of 64 neighbouring shards, each in its own znode** | One stack needs one page's chain | 63 znodes an epoch |

A 64th of the pages is written in full in each epoch, so no epoch pays for all. During days the deltas are large, so a chain also ends at about four whole manifests.

The outline no longer has the hashes. A read names its stack by the manifest's digest and the shard. The distributor tells each server that name with the changes to its stack,
and the server maps it to the hash of the contents. So a stack that did not change keeps its open view.

## Measured

`bench/small-epochs/Pages.java`, 4,000 made-up stacks, three seeds. Times are CPU time on a busy machine. Those of the whole manifest and of reading a page are of a first call, and so too high.

| | before | after |
| --- | --- | --- |
| stored for an epoch | 6,907 KB | 314 KB |
| encoding that | 595 to 678 ms | 78 to 87 ms, with hashing all stacks |
| a gateway reads, without the head's report and cut | 32 KB (computed) | 0.5 KB |
| a server that lacks a stack reads | 6,907 KB, 191 to 252 ms | at most 318 KB, 41 to 51 ms |

The 12,000 new entries alone take about 170 KB, so the pages are within twice the least possible. The same changes now travel from the workers and to the servers. We did not measure those two apart.

## What nearly went wrong

- **A purge would never have ended on an idle service.** It waits until all older blobs are gone, and the newest chain could have kept an archive. So a purge begins a new chain.
- **The collector read manifests from the newest down.** Each would have cost a whole chain. It now reads upwards, where each costs its own pages, and downwards only past one that cannot be read.

## Left

The distributor still sends each worker its whole stacks when an attempt begins, 7 MB in all. It also hashes all stacks once an epoch, and its collector keeps an entry for each retained file.
