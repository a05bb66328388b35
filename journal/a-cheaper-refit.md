# A cheaper refit, and dense nodes

**The problem.** A corpus that doubles each month is refitted each month. A refit of 3.18 million mentions took 98 µs for each, where `resolve` takes 60 (R). Its first epoch read all text three times, and took as long as three days.

## Each change

`coref generate --mentions 3000000 --days 2 --seed 7102`, and `coref serve --shards 4`. One run each, on a busy machine. The old costs are from a profile, which saw three quarters of the CPU.

| change | cost before, µs a mention | result |
| --- | --- | --- |
| The search for prolific entities first draws about one mention in 300, and samples its values more densely. Only the suspects' mentions are then read in full | 7.1 | In a base's first epoch that stage fell from 6 s to 0.6 |
| One scan draws the sample and counts the words, and has an epoch to itself | 4.1 + 2.8 | With the row above, the longest epoch's tasks fell from 74 s to 18. A day's take 21 to 28 |
| In the review an entity looks only for larger ones. Each pair had been scored in the turns of both | 10.6 for choosing and scoring | An epoch of the review fell from about 6.2 s to 5.0. F1 is .9641 either way, from .9634 before the refit |

Together: 250 s for 313, which is 79 µs or 1.3 R. **The aim of 1.2 R is missed.** What is left is mostly summarizing each mention, building each entity, and the review.

We did not cut the scan into slices. Samples can be merged, but the commonest words of slices cannot, so the counts would need a table of their own.

## In all

One million mentions and a day, through `coref serve --shards 4 --threads 2 --backlog 40000`. Old (`5c77558f`) and new ran side by side on four busy cores, so these are CPU seconds, and much of them is compiling.
The new build also writes two more indexes in its load.

| seed | the load, service + client: old; new | its F1 | the refit: old; new | its longest epoch's tasks | its F1 |
| --- | --- | --- | --- | --- | --- |
| 7111 | 163 + 34; 167 + 33 | .9648; .9648 | 109; 93 | 37; 11 | .9656; .9656 |
| 7112, `skewed` | 149 + 31; 152 + 28 | .9590; .9589 | 109; 93 | 35; 17 | .9599; .9599 |
| 7113 | 153 + 30; 161 + 30 | .9649; .9647 | 96; 78 | 33; 14 | .9657; .9654 |

A day's tasks took 10 to 16 s there. A shard so small is refitted in slices of a sixth, so one of them can outlast a day. In one process the load is no cheaper than before.

## Dense nodes

A pass and a slice took 50,000 mentions a shard, whatever the memory. Each slice scans all assignments and opens most blocks of text, so a refit's cost grew with the square of a shard's size.
Both now grow with the memory for each core, and a refit takes sixteen slices if that allows. Fewer would make its epochs longer than a day's. No refit of so large a shard was run.

One `serve` with 8 shards, 4 threads and a heap of 16 GiB took 20 million mentions (seed 7103). All files fitted the page cache. One run, with the same build as the 3 million.

| µs of the service's CPU a mention | 3 million | 20 million |
| --- | --- | --- |
| the base | 94 | 111 |
| days of 3% | 228, 237 | 227, 212, 227 |
| bytes that those days wrote for a mention | 1,400, 1,800 | 1,200, 1,400, 1,800 |

So a day's mention costs no more at seven times the size, and the first day no more than the later ones. But all of those days were still merging the load's layers: the base took 28 epochs there. 50 million were not tried.
