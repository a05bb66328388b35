# Small epochs merge together, and copies pass the page cache

**The problem.** On real one-core nodes, writing segments took 3.6 s of a feed's epoch, 7 to 10 s of a day, and 10 to 12 s of a load's epoch, where it was the longest stage.
None of the changes below has been timed there by itself. The local figures are from a busy 32-core VM.

## One draw for all shards

A small epoch merges a slice of old segments by chance, in proportion to what it writes. Each shard drew for itself, so among a hundred shards some merged in nearly every epoch, and all waited for them.

Now all shards of a small epoch get the same number, one for each family. The budget also follows the epoch's own writes. It had followed the newest file, which takes in up to 256 KiB of earlier ones, and so was several times too large.

| `SmallEpochMergesTest`: 24 shards with much garbage | of 100 small epochs, those in which any shard merges |
| --- | --- |
| before | 69 |
| with both changes | 4 |

**What it costs.** An epoch that merges now does so on all of a node's shards, and takes longer than any did before: about four slices of 8 MB for a node, where the unluckiest had one to three. A feed also pays off less of the garbage that days have left. That waits for an idle minute, or for the disks to fill.
[The draws had been made independent](disk.md#compaction-on-real-rows) when every epoch was forced to make one merge of up to 48 MiB.

| lost, by argument | |
| --- | --- |
| Store a merge in the background, and name it in a later epoch | A file's id must name the epoch that publishes it. Discarded attempts and purges would have to know of it, and the merge would still take the core from that node's tasks |
| No merges in small epochs, as in a day | A service with a steady feed is never idle, so it would only move them to the moment when the stacks are deepest |
| Each holder merges for itself, and nothing is sent | [A merge costs 5 to 29 ms a MB](merges-in-the-background.md#measured), and the second holder would first read its inputs from the disk. Sending costs 24 |

## Receiving a copy

The receiver appended each chunk to a file, read the whole file again for its checksum, and synced it. The tasks that read that file run on another node, yet a day put 100 MB of such copies into a page cache of 1.3 GB.

It now computes the checksum as the chunks arrive, and writes them with `O_DIRECT`. The last chunk goes through the cache, since it has the index that the shard's second server opens at once. A file system that cannot write directly gets the old way.

| a throwaway loop: 50 files of 6 MB in chunks of 512 KiB, three runs | the thread's CPU, ms a MB | wall time |
| --- | --- | --- |
| as it was | 1.42, 1.16, 1.19 | 1.99, 1.53, 1.58 |
| the checksum on arrival | 1.13, 1.05, 1.03 | 1.64, 1.43, 1.47 |
| and direct writes | 0.48, 0.50, 0.38 | 0.98, 1.02, 0.78 |

That is under 1 ms of the 24 that a MB costs on the real nodes, though a fresh page is dearer there. The larger gain should be the cache. The price is that the second server's first query of a new block reads the disk.

Compressing the chunks lost again: Zstandard's level 1 saves 12% of the summaries' files, and 2 to 4% of the others. A chain in place of the fan-out would move a hop's cost to another node, and all nodes are equally busy.
The only large lever is to send fewer copies: with [two of the derived tables](two-copies-of-derived-tables.md), a load sends a third less.
