# Keeping a day's tables in memory

**The problem.** On 32 real nodes with 3 million mentions each, a node read 1.1 to 1.5 GB from its disk in each day, and its tasks waited about 6 s for that. One of 500 nodes, with 6.7 GB of files, read 3.7 GB. The worker's JVM held 1.4 GB, and left as much for the page cache.

## What a day reads

One process with a worker's options ran days of 90,000 on 3 million mentions in four shards (`--hot-name-share 0.02 --seed 391`), on a busy AMD EPYC VM. For *cold* days its files were dropped from the page cache before each. Figures are means of days 2 and 3.

| | MB stored | a day touches |
| --- | --- | --- |
| entities; the blocking index | 310; 230 | nearly every page, in three to five sweeps |
| profiles | 265 | nearly every page |
| the other tables that are read by key | 340 | most pages |
| the mentions' text; the logs of changes | 322; 25 | a few thousand blocks, and what the kernel reads ahead |

A cold day read 1.41 GB, which is nearly the whole store and just what the real nodes read. So **there each day finds nothing of the day before in the cache.** A cache that is a little smaller than what is swept in a cycle keeps none of it. Those machines also run a kernel thread that may reclaim cold pages. And a day that follows a night of queries is cold on any machine.

The roofline is one sequential read of 1.15 GB that no task waits for, or none if it is still cached.

## What we changed

**A day's first stage has its tables prefetched** (`PrefetchingWorkers`, `Prefetcher`). A background thread sends them to `/dev/null`, which fills the cache without a copy and without native code. It takes the blocking index of all the node's shards first, then the entities, then the rest, and stops at the size of the worker's heap. The first three stages need none of them, and take 7 s on a real node. The query index's tables [now come later](smaller-profiles-and-patches.md).

It sends each range twice. A page that was read once stays on the kernel's inactive list, where later ranges would push it out before its stage comes. Of 1.5 GB, a second sending moved the last 1.0 to the active list, for 0.11 s of CPU. Spilled mail and the copies for other nodes stay inactive, and so go first. The table below is of one sending.

| cold days, in turn, for each new mention | before | prefetched |
| --- | --- | --- |
| bytes that tasks read from the disk themselves | 15,629; 15,630 | **1,580; 1,635** |
| all bytes read from the disk | 15,650; 15,650 | 15,000; 14,980 |
| µs for which tasks were blocked, the collector's pauses of 5 to 8 included | 19; 16 | 13; 13 |
| µs of the process's CPU, without compiler and collector | 216; 218 | 211; 213 |

This VM's disk is fast, and the thread had a core of its own. On a real node the gain should be most of the 6 s, less what the kernel's work for those reads takes from the one core. **That is not measured,** and neither is a cache that is too small for the 1.15 GB: we had no way to limit it.

**A worker gives its heap back** (`HeapTrimmer`). The serial collector shrinks the heap only in a full collection, and we take the real nodes' 1.4 GB to be what their load had left. A day needs 0.75 to 0.85 GB, of which at most 0.34 are live. So a worker that has been idle for 3 s after a pass, with over 75% of its limit, collects once. A day stays below that, since fresh pages are dear on those machines. A full collection took 0.06 to 0.11 s in those days. **Its gain is not measured.** Our local loads were too small: one with a limit of 866 MB ended at 384 to 635, and no worker had to collect.

**On real nodes a tighter heap gained nothing.** We set `MinHeapFreeRatio=15` and `MaxHeapFreeRatio=25` in ten running workers. They then held 0.88 to 1.09 GB for 1.22 to 1.26, and a node still read 3.3 GB a day. Two days took 67 and 71 s, where the three before had taken 73, 67 and 65.
Those machines' kernel pages out whatever is untouched for a minute, so free memory does not stay in use as cache.

## What lost, or was left

| | |
| --- | --- |
| A tighter heap: half the young generation, and 20 to 30% free after a collection | It peaked at 563 MB for 846, and the collector took 16 µs a mention for 7. That is 0.8 s a day for 280 MB |
| Entities resident in the heap | A prototype gained 4 to 7% of the CPU for 300 MB. Those would come out of the page cache, which holds the same rows and which the kernel can reclaim. Not taken |
| Faster look-ups | Warm, they take about 36 µs for 42: copying from the kernel 7, filters 7, seeking in a block 4, decompressing 3, checksums 2, patches 2. Asking the filters in one flat loop, without calls or divisions, took 33.8 µs for 34.5: they wait for memory. The commit is "Try asking the filters of a look-up in one flat loop" |
| Compressing segments on their way to the other two nodes | Zstandard's fastest usual level saves 13%, and takes 2.6 to 3.6 ms a MB. On the real nodes that share of a MB costs 3 ms to send |
| Dropping other nodes' copies from the cache once they are synced | Pages that are touched once are the first to go anyway. We could not measure it without a limit on the cache |
| No reading ahead in the text | A day reads about 13,000 blocks of it. One by one they would take longer than the kernel's sweep |
| Writing profiles without reading them | An update also tells the name's term index of new terms, and the history of the old size, and both need the row. A prototype without folding gained at most 4 to 6%. Not taken |

## Why the disks' counters showed 11 KB a mention

`/proc/vmstat` counts a write to a loop device twice. On three local nodes, a day of 90,000 mentions for each wrote 4.7 KB a mention, by `/proc/PID/io`:

| | MB on a node |
| --- | --- |
| three copies of the segments | 187 |
| sent mail, which is spilled in case a shard has to be run again | 181 |
| three copies of the log, each in the bookie's journal and in its entry log | about 50 |

Here the spilled mail was deleted before the kernel wrote it. It reaches the disk in a day that takes over 30 s.
