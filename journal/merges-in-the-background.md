# Merges in the background

## The problem

A small epoch merges a slice of old segments by chance, in proportion to its size. In `CompactionBench` at full size that is one epoch in a hundred for a shard.
Among 4,000 shards some always do, and the epoch waits for the slowest.

## Options

| | |
| --- | --- |
| Merge only in every sixteenth small epoch | It would help the median, and not the p99. Not built |
| Merge and store in the background, and let a later manifest name the file | What a task reports would depend on timing, so a second run could differ. The collector, a purge and the discarding of a failed attempt would all have to know of the file. Not built |
| **Decide the merges from the stack alone, and compute them ahead into memory** | The next epoch's task takes the bytes if they are there, and otherwise makes the same merge. Nothing else has to know |

For that, a small epoch's budget now follows the delta before its own.

## Measured

`CompactionBench` with `-Dscale=1`, arguments `12 0.6 4`: one shard through 2,000 small epochs, of which 20 merge. Three runs each in turn, with the same seed, on one shared core. Times are the means of the writing stage, in ms of wall time.

| | inside the epoch | prepared |
| --- | --- | --- |
| an epoch that merges | 40, 47, 42 | 29, 38, 37 |
| the slowest of those | 82, 88, 80 | 52, 61, 69 |
| an epoch that does not | 12, 13, 14 | 16, 19, 19 |
| the slowest of those | 140, 83, 141 | 143, 208, 309 |

**On these rows the gain is small, and the other epochs were 3 to 5 ms slower.** We did not find out why. The rows are random bytes, which a merge only copies.
Merging the segments of 100,000 generated mentions costs 23 to 29 ms of CPU for a MB of the record, 19 to 24 for the directory, and 5 to 6 for a generation.
So a slice of 8 MB takes up to 0.23 s, which is what an epoch on thousands of shards should gain. We had expected more, and have not measured it on a cluster.

## Left

The epoch still waits for the merged file to reach three disks, and for the merges of young segments, which make its slowest writes above. A shard that runs on another node than in the epoch before merges inside the epoch.
