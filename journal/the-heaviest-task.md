# Why single tasks took a third of a day

**The problem.** [At 1.5 billion mentions](the-full-size.md), two tasks of `InitialClusteringStage` took 23 and 35 s of a day's 146 s, while 499 nodes waited. A mean task took under 2 s.

**Our guesses were wrong.** We suspected the name that is on 5 million mentions, and planned to divide tasks among nodes. But that name's mentions are already [dealt out in groups](skew.md), and in a cut of all 5 million no group took a second.
The cause was the ordinary corpus's largest entities, which grow with it, and two costs that were quadratic in their size. Dividing a task would not have helped, since each time it was one entity.

## Finding it on one machine

The generator draws circles by a power law, so its first eight circles at 1.3 million mentions are as large as at 1.5 billion. Their largest entities have 181,000, 146,000 and 84,000 mentions.
A throwaway build drew only those eight (seed 904), and timed each super-entity. `bench/vast/Load.java` resolved them under a model made for 1.5 billion, in three epochs of 30% and four of 3%.

| each with those above it; one run, on a busy machine | CPU µs a mention | slowest attaching, s | slowest expansion, s |
| --- | --- | --- | --- |
| before | 642 | 210 | 14.1 |
| a budget for the moves along edges | 162 | 4.4 | 11.5 |
| names are counted only when the lead may have changed | 133 | 4.1 | 3.5 |
| a larger cache of comparisons for large entities | 126 | 1.7 | 3.2 |

All four runs had the same score after every epoch.

1. **A new mention that did not merge tried every sub-entity of its keys.** Each try summed all the units with that key, among them the thousands that had just joined. Those tries now share a budget of 64 mentions' work for each unit. A mention that finds it spent is still queued, and tried alone.
2. **A renamed company has no name with a majority.** With aliases, every change and every score then hashed all of its distinct names, to find the commonest. The factor now keeps an upper bound on the runner-up, and counts again only when the lead is within it. A majority is the special case. No score changes.
3. **When an entity's top values would change, all its values are compared anew,** which overran the cache of 2,048 comparisons. We gave entities of over 128 values one of 32,768, **and removed it again.** Each thread kept 1.4 MB, so `chain-beyond-the-heap` ran out of its 128 MiB on a machine of many cores. The commit is "Give large entities a larger cache of comparisons".

## Left as it is

Most days expand about 16,000 mentions of each very large entity, and nearly all of them return. On 500 nodes that took 2.5 s of a mean node's day. It is what lets late evidence part a false merge, so we kept it.
