# Cold code in a day, and what a warm one costs

**The problem.** On 24 nodes both days [had gone from 23.8 s to 25.2](the-full-size.md#on-one-machine), and nobody knew why. The aim was to halve the CPU, the allocation and the bytes of a day's mention. The roofline is about 18 µs (an estimate).

**The outcome.** The cause was code that had not been compiled yet. The stages themselves now take 3 to 6% less CPU and allocate 12% less, with the same results. They send as many bytes as before. **Halving was missed by far.**

## Why the days had become slower

On an otherwise idle 32-core AMD EPYC VM, three times each. The first two columns ran in turn, and the third half an hour later on another such VM.

    bench/cpu-by-thread ./coref bench --nodes 24 --first-cpu 0 --mentions 2400000 --day-mentions 480000 --days 2 --queries 240 --seed 4313 --warm-up 3 --set idle-search=off --no-verify

| | `17fa6628` | `a6152dde`, with the changes below | `b0e3516f`, which also warms the workers before the load |
| --- | --- | --- | --- |
| the load, s; its epochs | 95, 81, 81; 3 | 69, 64, 67; 1 | 63, 59, 56; 1 |
| both days, s | 25.4, 24.5, 22.8 | 24.5, 26.2, 26.7 | 22.8, 22.2, 22.4 |
| the first day, CPU s | 295, 261, 250 | **301, 330, 335** | 241, 240, 253 |
| the second | 248, 248, 224 | 226, 242, 249 | 242, 215, 217 |
| medians for both days, CPU s: the workers' tasks | 192 | 213 | 173 |
| their compilers | 80 | 96 | 54 |
| their event loops and mail | 32 | 36 | 35 |
| the servers' compilers | 27 | **53** | 53 |
| their event loops | 55 | 59 | 53 |
| the bookies; the voters | 23; 22 | 25; 19 | 24; 17 |

Only the first day was slower. The load had become one epoch, so no worker had read a stored segment when the day began, and the servers had had less time to warm up.
We had suspected the log of changes, but that would have slowed the second day too.

[Warming the workers](warm-workers.md) has removed the difference between the two days. The third column has other work in it as well. The servers still take a quarter of the days' CPU, for about 7,000 queries.

## The stages

`coref serve --shards 4 --threads 1` with a worker's JVM options, on a very busy machine. The variants ran side by side from copies of one loaded folder, each on one core, and changed cores every 300 ms.
Times are of CPU, in µs for a new mention. Those of parts are from async-profiler. The corpus is `coref generate --mentions 2000000 --seed 5102`, with days of 3%.

A warm day took about 145: scoring 31, attaching and sampling 27, the query index 22, summarizing 15, blocking 13, packing a stage's writes 12, selecting candidates 6, and segments 5. No method of ours has over 2% by itself.

| change | its part before | after |
| --- | --- | --- |
| a row's patch is made when it is put, from the old row that the stage has just read | look-ups and patches: 32.3 | 25.5, with the next two |
| an entity that has no candidate is not read, and a single mention is not packed twice | selecting: 6.1 | 5.4 |
| a patch indexes every other position of the old row, and extends its copies backwards | 3.8 | 3.3 |
| blocks reach their stream without two copies, and a stage's buffer begins at its final size | packing rows: 1.9 | 1.3 |

Those are one pair of profiles. The first change [had lost once](fewer-bytes-a-day.md#a-second-look-at-merges-and-look-ups), and one pair of whole runs could not show its gain now either. It also saves a pass over the entities' files, which should matter more where they are not cached; that was not measured.
Allocation fell from 171 KB a mention to 151. In whole runs, days 3 to 6, with the compilers and the collector:

| | `a6152dde` | `b0e3516f`, with the later compiler below |
| --- | --- | --- |
| that corpus | 183, 175, 157 | 172, 169, 152 |
| with `--placeholder-share 0.02` | 187, 179, 163 | 178, 172, 154 |
| `--mentions 700000 --day-mentions 42000 --profile skewed --seed 5103` | 157, 161, 149 | 149, 153, 141 |

Each pair ended with the same score and the same number of entities. The later commit also has small changes to the query index.

## Against the aims

R is the CPU of `66293c16`'s `resolve` for a mention of the same base: 64, 56 and 58 µs, each measured just before one of the runs above.

| | aim | now | |
| --- | --- | --- | --- |
| a warm day through `serve` | 2.5 R, and then 2 | 2.7, 3.0, 2.6 R | missed |
| a day's epochs; their stages, on the cluster | 1; 22 | 1; 27 or 28 | the stages are missed |
| a day with a new placeholder, which is meant to turn common | at most 5% more | 3.3, 1.5, 1.1% more | met, but we did not check that it turned common on each day |
| a day on 24 nodes, in all roles and with queries | 3.5 R | 8.2 to 8.7 R, with R from the other machine | missed |

## What lost

**Stopping a score early where no unit could move** saved 1.2 µs, and left 88 more entities after six days, since `gainAbove` overlooks more at a higher floor. It is in the commit "Leave out work whose result no stage uses", and in the middle column of the first table.

**Keeping the stages' patches in an epoch of middling size,** which makes each patch twice. A cluster's profile gave that 2 to 5 µs, but two pairs of runs showed no gain. The commit is "Keep the stages' patches in epochs of middling size".

**Sparser indexes for a patch.** On 82,000 recorded pairs of rows, every 2nd, 4th, 8th and 16th position gave 269, 275, 287 and 307 bytes a mention, where all gave 270. Beyond every 2nd they saved 0.7 µs at most.

**A later optimizing compiler** ("Let a worker's optimizing compiler begin later") cut a small load's CPU by 11% in one process. On 24 nodes, in turn with `b0e3516f`, the load took 771, 768 and 712 CPU seconds for 822, 835 and 752, and that compiler 32 s of the days for 46.
But the days took 22.7, 24.0 and 21.9 s for 22.8, 22.2 and 22.4, and the load was no shorter beyond the runs' range. The compiler mostly runs while its node waits at a barrier. Warm code was 1% slower, and that is what a large cluster would keep.

Other options of the JVM, one run each beside the usual ones:

| | the compilers on a cold first day | the work of a warm day |
| --- | --- | --- |
| the JVM's own limits to inlining and unrolling | +75%, and three days to finish | the same |
| `FreqInlineSize=50`, `InlineSmallCode=300` | −25% | +5% |
| no optimization of loops | −11% | +2% |
| and no uncommon traps | −22% | +11% |
| `UseAVX=2` | the same | +5% |
| prefetching further ahead of allocations | the same | the same |
| a young generation of 24 MB | the same | +2%, and 17 µs more for the collector |

## What is left

- **No group of scored pairs is wasted.** We logged a day's 250,000. Pairs that are not close are 55% of them and take 7 µs, and one in 30 gains by merging.
- **Sampling an entity that has too many units** takes 5 µs with its collapsing, for 5 splits in 665. Sampling after a conflict takes as much, for 605 splits in 1,903.
- **One shard in sixteen trains a new dictionary for its text in each epoch,** so a cluster waits for one nearly every day. That took 0.36 s of CPU in two days of twelve shards. If all shards trained in the same epoch, the other fifteen would not wait. We did not try it.
