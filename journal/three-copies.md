# Three copies in place of five

**The problem.** A node should hold 3 million mentions in 6 GiB. [We had](disk.md) about 7 at rest and 9.5 to 11 at the peaks, and nodes
have 8. Each byte was kept five times: on three bookies, and again on the two nodes that serve its shard. With no garbage at all that made 5.3 GiB.

## The options

Bytes a mention with no garbage, by arithmetic on the sizes of that time: 438 for a copy, 344 compressed, of which 120 cannot be recomputed.

| | bytes | |
| --- | --- | --- |
| as it was | 1,908 | |
| the second serving copy without summaries | 1,726 | Explanations read them, and so does the node that takes over |
| what can be recomputed on two bookies | 1,684 | Two empty disks then need a recomputation, which must be built and tested |
| what can be recomputed on no bookie | 1,236 | The same after a power cut, and copying between servers would be replication of our own |
| **two of the three bookies are the serving nodes, which read their files** | **1,314** | |

We built only the last (`b477bba`). Every byte keeps three fsynced copies, so nothing new has to be proved about losing nodes.

BookKeeper mixes all ledgers into entry logs, and asking a bookie for each row would cost a round trip. But its storage can be
subclassed. Ours puts a blob's payload in a plain file, and leaves BookKeeper the 36 bytes of each entry's header (`BlobFiles`). Quorums, digests, the journal and the
copying of lost ledgers are as they were. A placement policy prefers the shard's two nodes (`Ensembles`). If that fails, the node fetches a copy as
before, and drops it when its bookie has the blob. Without that, a node that returned with an empty disk would have filled it with five copies' worth.

Other costs went too: loading an epoch fetches nothing, no blob is compressed a second time, and a deleted blob leaves no hole to compact.

## On real nodes

Five VMs of one core, 4 GiB and 8 GiB of disk, 20 shards, a client on a sixth. Their network and their disks use the same core. One run each; MiB by `df` and `du`.

    bench/ladder/node DIR RESULTS HOST HOSTS            # on each node
    bench/ladder/client HOSTS --mentions 15000000 --days 3 --queries 500 --no-verify

| | mentions a node | at rest | highest seen | the load |
| --- | --- | --- | --- | --- |
| three copies (about `b477bba`) | 2.8 million | 5,260 | 7,065 | 2,188 s |
| and all that follows, with others' smaller entities and cheaper search (about `7ef3937`) | 3.0 million | 4,230 to 4,470 | 5,990 | 1,666 s |

The first run showed what else was wrong.

- Garbage: 630 bytes a mention for 430 of rows. See [compaction](compaction.md#merges-that-take-in-the-delta).
- After each epoch a server read 1.3 GB to check its new files, for ten seconds. Every block has its own checksum, so files are now taken on trust.
- Each blob was written to each disk twice, once in the journal. A writer now uses BookKeeper's deferred sync, and the bookie syncs the file in its
  place (`BlobBookie`). Journals fell from up to 330 MiB to about 30. A deferred write cannot pass over a dead bookie, so after any failure the writer journals for a minute.

**The target is met only just.** In the second run we cut every disk to 6 GiB with a ballast file once the nodes held 2.6 million each. The load ended, in
smaller epochs. But four attempts failed for want of room and were repeated, against six that succeeded: an epoch of 30 s still has the last one's
replaced files beside it. Until the cut none had failed.
Two days of 3% followed on those disks, under 500 queries a second, and peaked at 5,890 MiB. They were no clean runs, and we give no rate: the distributor lost its
session twice (its node had the [warming](reading-by-position.md#warming-files-lost) on trial), and one more attempt failed, we did not see why. We stopped during the third.
A refit needs about 2.5 GiB free at this size (by its rule, not measured), and does not begin without.

## Writing is still a third of an epoch

In that load, `Index+WriteSegments` took 23 of 70 s for 0.9 GB, and later 38 of 95 s for 1.9 GB. The cores were busy: a third in the executor, a sixth in the bookie, and the
rest in the kernel and the VM's network. So only fewer bytes help. A day writes 3.2 KB for a new mention, down from 4.5, partly by the smaller entities (`DayBench`, ten days on shards of 600,000).

## What lost

- **Compressing more tables**, in blocks of 1 KiB of real rows. LZ4 took entities from 147 to 124 bytes a mention, and Zstandard with a dictionary to 108, for 1 and 7 µs a read. Storing
  parts against their entity's sum did better for nothing. The lexicon would halve, but searches scan it. Keys and assignments do not shrink.
- **Leaves of 20 items in place of 48** in large profiles, so that less is rewritten. Ten days wrote the same: 3,197 bytes a new mention against 3,194. Never committed.

## What it costs

- Adding nodes frees the old ones' disks only as segments are merged, and text seldom is. Before, two fifths left with the shard. Draining a node moves everything.
- A damaged file is now a durable copy and not a cache. So a reader that meets one tells the bookie, which repairs it.
