# What 0.4.0 costs the main job

0.4.0 first had only features and fixes. The question was what they cost against 0.3.0 (`1622d81b`). The speed work came later, and is timed below, after its [first](#six-small-days-after-the-speed-work) and [second](#six-small-days-after-the-second-round-of-speed-work) round, and [on the final code](#six-small-days-on-the-final-code).
At `037bf6ff4` the days take 3% longer and 5% more CPU time. The load's time, the queries' p99 and F1 are the same.
The medians of the feed's delay and of the load's CPU time are 15% higher, but three runs cannot tell that from noise.

## Method

    ./coref bench --nodes 24 --first-cpu 0 --mentions 2000000 --day-mentions 400000 --days 2 --queries 240 --seed 73019 \
        --warm-up 3 --pace 1200 --pace-seconds 15 --set idle-search=off --json

A fresh VM of 32 AMD EPYC cores that ran nothing else, on a shared host. Both commits were built first. They then ran in turn, 0.3.0 first,
three times each, with no warm-up run. Each run started a new cluster. The seed was new.
Every run exited with 0: the answers were right, the export passed `verify`, and no query failed. No run is left out.

## Every run

In the order in which they ran. "New" is `037bf6ff4`.

| | 0.3.0 | new | 0.3.0 | new | 0.3.0 | new | medians, new over old |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the load, seconds | 70.0 | 68.0 | 69.0 | 66.3 | 61.2 | 72.9 | 0.99 |
| its CPU seconds | 983 | 1,133 | 1,194 | 1,098 | 887 | 1,184 | 1.15 |
| its CPU for each mention, µs | 492 | 566 | 597 | 549 | 444 | 592 | 1.15 |
| day 1, seconds | 12.73 | 12.84 | 12.50 | 12.79 | 12.02 | 13.20 | 1.03 |
| day 2, seconds | 10.86 | 11.29 | 10.83 | 11.34 | 10.28 | 12.05 | 1.05 |
| both days, seconds | 23.59 | 24.13 | 23.33 | 24.12 | 22.30 | 25.24 | 1.03 |
| their CPU seconds | 467 | 496 | 474 | 483 | 471 | 529 | 1.05 |
| their CPU for each mention, µs | 583 | 620 | 592 | 604 | 588 | 661 | 1.05 |
| queries during the days, p50 in ms | 7.2 | 7.9 | 7.8 | 7.5 | 7.5 | 8.1 | 1.05 |
| p99 | 41.3 | 41.3 | 42.6 | 40.3 | 41.1 | 41.4 | 1.00 |
| the slowest | 261 | 150 | 95 | 408 | 148 | 183 | 1.23 |
| the feed, acknowledged to found, p50 in seconds | 4.11 | 4.44 | 5.41 | 4.75 | 4.12 | 5.23 | 1.15 |
| p99 | 6.63 | 6.90 | 7.79 | 7.64 | 6.50 | 7.94 | 1.15 |
| queries during the feed, p50 in ms | 7.0 | 7.6 | 7.9 | 7.1 | 6.8 | 7.5 | 1.07 |
| p99 | 53.6 | 58.0 | 58.0 | 49.9 | 54.4 | 58.7 | 1.07 |
| B-cubed F1 | .9670 | .9672 | .9670 | .9672 | .9670 | .9672 | |
| the VM's CPUs waiting for the host, seconds | 73 | 12 | 9 | 3 | 2 | 10 | |

## What the figures show

- **The days' cost is small, and probably real.** Each new run took more time and more CPU time than each old one. The CPU time includes the queries'.
- **The two days run 60 stages in place of 57.** They write 619 MB in place of 585, and send 1,876 MB in place of 1,792, alike in every run.
- **No single stage explains it.** By medians over both days, the longest step, which begins with `BlockingStage`, went from 3.67 to 3.90 s
  (it is joined with other stages than before), `ScoreCandidatesStage` from 2.12 to 2.34 s, and `SummarizeMentionsStage` from 2.12 to 2.24 s.
- **The feed and the load's CPU time are open.** The new medians lie inside the old ranges, and in the second pair of runs the new commit was the better one.
  The feed has only 150 requests over a few epochs, so its p99 is nearly its maximum. A feed of several minutes would settle it. The stages of the load and of the feed were not recorded.

## A small round on the final code

Later commits change the model's reading of names and numbers, and the index's terms. The final code before the speed work, `0bbbf3a27`, was timed only at a smaller size, in the same way, on another VM:

    ./coref bench --nodes 8 --first-cpu 0 --mentions 300000 --day-mentions 60000 --days 2 --queries 80 --seed 73020 \
        --warm-up 3 --pace 400 --pace-seconds 15 --set idle-search=off --json

The first run of 0.3.0 was cut off at a time limit of 165 s, and left no figures. That limit was too tight: the other five took 135 to 161 s, and passed every check with no failed query.

| | new | 0.3.0 | new | 0.3.0 | new |
| --- | --- | --- | --- | --- | --- |
| the load, seconds | 44.1 | 49.6 | 41.6 | 41.6 | 44.0 |
| its CPU seconds | 256 | 290 | 245 | 248 | 260 |
| both days, seconds | 13.02 | 13.51 | 12.02 | 12.32 | 13.87 |
| their CPU for each mention, µs | 811 | 803 | 707 | 744 | 843 |
| queries during the days, p50 and p99 in ms | 8.4, 40.8 | 8.2, 44.7 | 7.2, 35.4 | 8.3, 41.3 | 8.4, 33.5 |
| the feed, p50 and p99 in seconds | 2.69, 3.81 | 3.04, 4.26 | 2.50, 3.73 | 2.96, 4.31 | 4.65, 6.98 |
| B-cubed F1 | .9719 | .9714 | .9719 | .9714 | .9719 |
| the VM's CPUs waiting for the host, seconds | 13 | 25 | 1 | 12 | 2 |

This shows no large cost, and is too small and noisy to show one of a few percent. The old runs also waited longer for the host.
The feed was faster in two new runs, and much slower in the third, for a reason that is not known.

## Six small days, after the speed work

    ./coref bench --nodes 24 --first-cpu 0 --mentions 2000000 --day-mentions 60000 --days 6 --queries 240 --seed 58211 \
        --warm-up 3 --pace 1200 --pace-seconds 15 --set idle-search=off --json

The method is the same, on another VM and with a new seed. "New" is `21a3361ea`. Every run exited with 0, passed `verify` and had no failed query. No run is left out.

| | 0.3.0 | new | 0.3.0 | new | 0.3.0 | new | medians, new over old |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the load, seconds | 69.32 | 66.25 | 62.59 | 65.55 | 67.45 | 63.46 | 0.97 |
| its CPU seconds | 1,075 | 1,134 | 1,074 | 1,161 | 1,205 | 1,130 | 1.06 |
| day 1, seconds | 4.81 | 4.19 | 4.71 | 4.92 | 5.44 | 4.83 | 1.00 |
| day 2, seconds | 4.16 | 3.79 | 3.84 | 4.10 | 4.37 | 3.93 | 0.94 |
| day 3, seconds | 3.71 | 3.59 | 3.88 | 3.56 | 3.85 | 3.51 | 0.92 |
| day 4, seconds | 3.93 | 3.71 | 4.16 | 3.73 | 3.95 | 3.43 | 0.94 |
| day 5, seconds | 4.06 | 3.51 | 3.81 | 3.61 | 4.02 | 3.44 | 0.87 |
| day 6, seconds | 4.14 | 3.42 | 3.89 | 3.59 | 3.77 | 3.23 | 0.88 |
| all days, seconds | 24.82 | 22.21 | 24.29 | 23.51 | 25.39 | 22.38 | 0.90 |
| their CPU seconds | 487 | 440 | 463 | 472 | 493 | 437 | 0.90 |
| their tasks' seconds | 219 | 174 | 206 | 180 | 209 | 169 | 0.83 |
| days 2 to 6, seconds | 20.01 | 18.02 | 19.58 | 18.59 | 19.95 | 17.55 | 0.90 |
| their CPU seconds | 376 | 333 | 357 | 358 | 372 | 324 | 0.90 |
| the epoch of queued expansions, seconds |  | 2.33 |  | 2.07 |  | 1.57 | |
| its tasks' seconds |  | 10.7 |  | 9.9 |  | 8.8 | |
| from day 6 until that epoch ends, seconds |  | 6.59 |  | 6.23 |  | 5.36 | |
| the VM's CPU seconds in that time |  | 89 |  | 87 |  | 76 | |
| all days and that epoch, seconds | 24.82 | 24.55 | 24.29 | 25.58 | 25.39 | 23.95 | 0.99 |
| queries during the days, p50 in ms | 5.7 | 5.6 | 5.6 | 6.0 | 5.6 | 5.8 | 1.04 |
| p99 | 32.1 | 29.1 | 31.7 | 30.5 | 33.9 | 30.2 | 0.94 |
| the slowest | 140 | 65 | 92 | 86 | 160 | 123 | 0.62 |
| the feed, acknowledged to found, p50 in seconds | 3.80 | 2.27 | 3.36 | 3.05 | 3.55 | 2.11 | 0.64 |
| p99 | 5.17 | 3.28 | 5.24 | 4.64 | 5.08 | 3.13 | 0.63 |
| queries during the feed, p50 in ms | 6.3 | 9.4 | 5.9 | 10.0 | 5.8 | 9.1 | 1.59 |
| p99 | 48.1 | 59.4 | 45.1 | 69.8 | 47.0 | 56.3 | 1.26 |
| B-cubed F1 | .9660 | .9661 | .9660 | .9661 | .9660 | .9661 | |
| on "revised" | .9017 | .9055 | .9015 | .9054 | .9015 | .9057 | |
| the whole command, seconds | 282 | 275 | 240 | 255 | 248 | 242 | 1.03 |
| its CPU seconds, as the host counts them | 4,311 | 4,011 | 3,913 | 3,983 | 4,113 | 3,813 | 0.97 |
| the VM's CPUs waiting for the host, seconds | 14 | 5 | 8 | 15 | 11 | 11 | |

- **The days settle 10% sooner,** and each new run beat each old one. Their CPU time is 10% lower by medians, but the ranges overlap.
- **They run 143 stages in place of 158,** send 600 MB in place of 871, and write 442 MB in place of 454, alike in every run.
- **With the work that is put off, we cannot show a gain in time.** The six days shared one epoch of [queued expansions](queued-expansions.md), with 18 stages, 4.6 MB sent and 1.5 MB written.
  With it the total lies inside the old range, even without the lull that precedes it. Days with lulls between them would each have such an epoch.
- **That epoch's own CPU time was not measured.** We summed the CPU time of all processes at the end of day 6 and at the start of the feed.
  The difference, 76 to 89 s, is more than the days saved. But it includes all background work of the lull, and the epoch's tasks ran for only 9 to 11 s.
  0.3.0 goes straight on to the feed, so it has no figure to compare.
- **The feed's mentions are found a third sooner.** That pause may favour the new commit, and the feed has only 150 requests.
- **Queries during the feed got slower in every run:** by 59% at the median, and 26% at p99. We have not looked for the cause.
- **The load and the whole command are unchanged,** as far as three runs can tell.

The later `c04e54d2e` [scores more pairs again](lone-mentions-travel.md), and was not timed at this size.

### The quality gate

    ./coref bench --nodes 4 --cores 4 --mentions 400000 --day-mentions 12000 --days 2 --queries 40 --seed 58212 --warm-up 1 --quality --json

"New" is `e32ed520a`, which has that change. The seed was new, and all six runs passed. Each commit's F1 was the same in all of its runs, so this is one sample of the quality.
No expansion was left queued after the days, so this does not test the queue.

| | 0.3.0 | new | allowed |
| --- | --- | --- | --- |
| B-cubed F1 overall, and its difference from resolving from scratch | .9681, -.0004 | .9684, -.0005 | -.005 |
| on "day" | .9699, -.0006 | .9707, -.0004 | -.005 |
| on "touched" | .9798, -.0003 | .9799, -.0007 | -.005 |
| on "revised" | .8975, -.0049 | .9036, -.0005 | -.02 |
| untouched entities that changed their id | 2 of 82,784 | 5 of 82,843 | 0.1% |
| the load in each run, seconds | 39.5, 32.5, 28.8 | 28.9, 27.6, 29.7 | |
| both days | 4.74, 4.78, 4.32 | 4.49, 4.41, 4.37 | |
| the VM's CPUs waiting for the host, seconds | 19, 7, 1 | 5, 1, 2 | |

## Six small days, after the second round of speed work

    ./coref bench --nodes 24 --first-cpu 0 --mentions 2000000 --day-mentions 60000 --days 6 --queries 240 --seed 64409 \
        --warm-up 3 --pace 1200 --pace-seconds 15 --set idle-search=off --json

The method is the same, on another VM and with a new seed. "New" is `6f5b511b2`. Every run exited with 0, passed `verify` and had no failed query. No run is left out.
**The first pair of runs was disturbed,** and that of 0.3.0 most: see the last row. Its loads and days are the slowest of each commit, so it widens the ranges.

| | 0.3.0 | new | 0.3.0 | new | 0.3.0 | new | medians, new over old |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the load, seconds | 78.08 | 71.65 | 67.68 | 58.77 | 62.66 | 59.52 | 0.88 |
| its CPU seconds | 1,134 | 1,185 | 1,161 | 1,018 | 1,020 | 944 | 0.90 |
| day 1, seconds | 5.55 | 5.78 | 4.80 | 4.26 | 5.03 | 4.55 | 0.90 |
| day 2, seconds | 5.07 | 3.91 | 4.02 | 3.61 | 3.94 | 4.09 | 0.97 |
| day 3, seconds | 4.80 | 5.14 | 3.81 | 3.56 | 3.86 | 3.59 | 0.93 |
| day 4, seconds | 4.32 | 4.20 | 4.20 | 3.50 | 3.83 | 3.30 | 0.83 |
| day 5, seconds | 4.07 | 3.82 | 3.60 | 3.46 | 3.66 | 3.32 | 0.95 |
| day 6, seconds | 4.24 | 3.79 | 3.72 | 3.19 | 3.68 | 3.30 | 0.89 |
| all days, seconds | 28.05 | 26.64 | 24.15 | 21.58 | 24.01 | 22.15 | 0.92 |
| their CPU seconds | 559 | 548 | 442 | 414 | 438 | 437 | 0.99 |
| their tasks' seconds | 229 | 210 | 196 | 166 | 194 | 169 | 0.86 |
| days 2 to 6, seconds | 22.50 | 20.86 | 19.35 | 17.32 | 18.98 | 17.60 | 0.91 |
| their CPU seconds | 430 | 409 | 343 | 316 | 332 | 330 | 0.96 |
| the epoch of queued expansions, seconds | | 2.60 | | 1.56 | | 1.88 | |
| its tasks' seconds | | 10.3 | | 6.7 | | 7.8 | |
| from day 6 until that epoch ends, seconds | | 6.35 | | 5.73 | | 6.02 | |
| the VM's CPU seconds in that time | | 100 | | 70 | | 76 | |
| all days and that epoch, seconds | 28.05 | 29.24 | 24.15 | 23.14 | 24.01 | 24.03 | 0.99 |
| queries during the days, p50 in ms | 6.8 | 7.7 | 5.3 | 5.8 | 5.5 | 6.2 | 1.11 |
| p99 | 59.3 | 43.4 | 30.3 | 31.6 | 31.6 | 32.7 | 1.03 |
| the slowest | 182 | 153 | 95 | 72 | 174 | 123 | 0.71 |
| the feed, acknowledged to found, p50 in seconds | 4.64 | 2.34 | 3.73 | 2.22 | 3.07 | 2.50 | 0.63 |
| p99 | 7.39 | 3.80 | 5.55 | 3.30 | 5.10 | 3.41 | 0.61 |
| queries during the feed, p50 in ms | 8.6 | 10.8 | 6.0 | 10.1 | 5.7 | 10.8 | 1.79 |
| p99 | 57.9 | 58.4 | 44.2 | 64.7 | 47.4 | 60.1 | 1.27 |
| B-cubed F1 | .9664 | .9663 | .9664 | .9663 | .9664 | .9663 | |
| its precision | .9734 | .9741 | .9734 | .9741 | .9734 | .9741 | |
| its recall | .9596 | .9586 | .9596 | .9586 | .9596 | .9586 | |
| F1 on "touched" | .9733 | .9728 | .9733 | .9728 | .9733 | .9728 | |
| on "revised" | .9037 | .9054 | .9036 | .9054 | .9036 | .9052 | |
| recall lost to the search, in a sample | .0107 | .0121 | .0107 | .0121 | .0107 | .0121 | |
| the whole command, seconds | 330 | 293 | 253 | 235 | 236 | 252 | 0.99 |
| its CPU seconds, as the host counts them | 4,804 | 4,180 | 4,164 | 3,622 | 3,784 | 3,729 | 0.90 |
| the VM's CPUs waiting for the host, seconds | 284 | 48 | 28 | 5 | 1 | 26 | |

- **The days run 142 stages in place of 161,** send 541 MB in place of 862, and write 408 MB in place of 452, alike in every run.
- **They settle 8% sooner, and take the same CPU time.** The new commit was faster in each pair, but the ranges overlap. Their tasks take 14% less time, and we have not found what uses the CPU time that this saves. The CPU time includes the queries'.
- **This shows no gain in time over the first round,** whose days took 0.90 of 0.3.0's time and CPU, on another seed and VM. The second round mostly cut bytes, which probably cost little between nodes on one machine.
- **With the work that is put off, the days are no faster.** The one epoch of queued expansions had 19 stages, sent 2.6 MB and wrote 0.3 MB.
  Its own CPU time was again not measured. The 70 to 100 s are those of all processes from the end of day 6 to the start of the feed, with all background work.
- **The load takes 12% less time and 10% less CPU time** by medians. It was faster in each pair, but both ranges overlap.
- **The feed's mentions are found over a third sooner,** and each new run beat each old one. As before, only the new commit has a pause before the feed, which has only 150 requests.
- **Queries during the feed are slower in every run:** by 79% at the median, and 27% at p99. During the days their median was higher in each pair, by 10 to 14%.
  The later `298f69939` [slows the servers' warm-up under a feed](warm-workers.md#the-servers-warm-up-slowed-a-feed), which may be the cause of the first. It was not timed here.
- **The search loses more recall,** .0121 for .0107. Precision is higher, so F1 is only .0001 lower.

## Six small days, on the final code

    ./coref bench --nodes 24 --first-cpu 0 --mentions 2000000 --day-mentions 60000 --days 6 --queries 240 --seed 77531 \
        --warm-up 3 --pace 1200 --pace-seconds 15 --set idle-search=off --json

The method is the same, on another VM and with a new seed. "New" is `1da122009`. Every run exited with 0, passed `verify` and had no failed query. No run is left out.

| | 0.3.0 | new | 0.3.0 | new | 0.3.0 | new | medians, new over old |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the load, seconds | 65.49 | 59.04 | 61.69 | 63.97 | 67.28 | 61.01 | 0.93 |
| its CPU seconds | 1,048 | 1,017 | 1,090 | 1,055 | 1,016 | 1,034 | 0.99 |
| day 1, seconds | 5.02 | 4.57 | 4.97 | 4.64 | 5.42 | 4.80 | 0.92 |
| day 2, seconds | 4.32 | 3.87 | 4.24 | 4.05 | 4.27 | 3.73 | 0.91 |
| day 3, seconds | 4.01 | 3.48 | 4.06 | 3.55 | 4.03 | 3.65 | 0.88 |
| day 4, seconds | 4.02 | 3.38 | 3.82 | 3.68 | 4.06 | 3.70 | 0.91 |
| day 5, seconds | 3.62 | 3.24 | 3.92 | 3.58 | 3.87 | 3.58 | 0.93 |
| day 6, seconds | 3.97 | 3.18 | 4.05 | 3.43 | 3.72 | 3.33 | 0.84 |
| all days, seconds | 24.95 | 21.72 | 25.07 | 22.92 | 25.36 | 22.79 | 0.91 |
| their CPU seconds | 499 | 435 | 491 | 469 | 495 | 456 | 0.92 |
| their tasks' seconds | 212 | 168 | 213 | 175 | 214 | 171 | 0.80 |
| days 2 to 6, seconds | 19.93 | 17.15 | 20.10 | 18.28 | 19.95 | 17.99 | 0.90 |
| their CPU seconds | 381 | 331 | 370 | 358 | 378 | 342 | 0.90 |
| the epoch of queued expansions, seconds | | 2.22 | | 1.92 | | 1.98 | |
| its tasks' seconds | | 6.6 | | 7.0 | | 6.8 | |
| from day 6 until that epoch ends, seconds | | 6.20 | | 5.79 | | 5.91 | |
| the VM's CPU seconds in that time | | 82 | | 82 | | 78 | |
| all days and that epoch, seconds | 24.95 | 23.95 | 25.07 | 24.84 | 25.36 | 24.77 | 0.99 |
| queries during the days, p50 in ms | 5.5 | 6.4 | 5.5 | 6.7 | 5.7 | 6.4 | 1.15 |
| p99 | 33.8 | 31.8 | 34.0 | 31.1 | 31.1 | 31.7 | 0.94 |
| the slowest | 134 | 111 | 111 | 86 | 113 | 95 | 0.84 |
| the feed, acknowledged to found, p50 in seconds | 3.62 | 0.96 | 3.57 | 0.92 | 3.39 | 0.89 | 0.26 |
| p99 | 5.10 | 1.55 | 5.08 | 1.54 | 4.95 | 1.49 | 0.30 |
| queries during the feed, p50 in ms | 5.8 | 5.3 | 5.8 | 5.4 | 5.7 | 5.2 | 0.92 |
| p99 | 49.1 | 27.4 | 48.6 | 28.2 | 46.8 | 28.6 | 0.58 |
| the slowest | 94 | 62 | 97 | 54 | 106 | 58 | 0.60 |
| B-cubed F1 | .9663 | .9664 | .9663 | .9664 | .9663 | .9664 | |
| its precision | .9724 | .9733 | .9724 | .9733 | .9724 | .9733 | |
| its recall | .9603 | .9595 | .9603 | .9595 | .9603 | .9595 | |
| F1 on "touched" | .9735 | .9733 | .9735 | .9733 | .9735 | .9733 | |
| on "revised" | .8905 | .9071 | .8905 | .9072 | .8904 | .9067 | |
| recall lost to the search, in a sample | .0100 | .0116 | .0100 | .0116 | .0100 | .0116 | |
| the whole command, seconds | 275 | 268 | 237 | 248 | 244 | 251 | 1.03 |
| its CPU seconds, as the host counts them | 4,207 | 3,866 | 3,837 | 3,848 | 3,847 | 3,890 | 1.00 |
| the VM's CPUs waiting for the host, seconds | 9 | 11 | 2 | 5 | 4 | 8 | |

- **The days run 142 stages in place of 158,** send 545 MB in place of 867, and write 408 MB in place of 462, alike in every run.
- **They settle 9% sooner, and take 8% less CPU time.** Each new run beat each old one in both. The CPU time includes the queries', and shorter days have fewer of those.
  The two earlier rounds had 0.90 and 0.92 of 0.3.0's time, so this shows no gain over them.
- **With the work that is put off, the days take about as long as before:** 1% less. The one epoch of queued expansions had 24 stages, sent 2.1 MB and wrote 0.3 MB.
  Its own CPU time was again not measured. The 78 to 82 s are the whole VM's, from `/proc/stat`, between the end of day 6 and the start of the feed. That is twice what the days saved, but it includes all background work, and 0.3.0 has no such pause to compare.
- **The feed's mentions are found in a quarter of the time,** and in under a third at p99. As before, only the new commit has a pause before the feed, which has only 150 requests.
  Each commit was measured by its own client: the old one asks for a new epoch every 20 ms, and the new one waits for it in a request.
- **Queries during the feed are now faster than in 0.3.0,** in every run: by 8% at the median, and 42% at p99.
- **Queries during the days are slower in every run at the median,** by 15% or 0.9 ms. We have not looked for the cause. Their p99 lies inside the old range.
- **The load takes 7% less time by medians,** but the ranges overlap, and it was slower in the second pair. Its CPU time is the same, and so are the whole command's time and CPU time.
- **The search still loses more recall,** .0116 for .0100. Precision is higher, so F1 is the same.

## The table that the results had


    ./coref bench --nodes 24 --first-cpu 0 --mentions 2000000 --day-mentions 60000 --days 6 --queries 240 --seed 77531 \
        --warm-up 3 --pace 1200 --pace-seconds 15 --set idle-search=off --json

A VM of 32 AMD EPYC cores that ran nothing else. 0.3.0 (`1622d81b`) and 0.4.0 (`1da122009`) ran in turn, three times each: medians, with ranges.
Each run passed `verify`, and no query failed. [The journal](cost-of-0.4.0.md#six-small-days-on-the-final-code) has every run.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| six days of 3% each, seconds | 25.1 (25.0-25.4) | 22.8 (21.7-22.9) |
| their CPU seconds | 495 (491-499) | 456 (435-469) |
| days 2 to 6, seconds | 19.9 (19.9-20.1) | 18.0 (17.2-18.3) |
| their CPU seconds | 378 (370-381) | 342 (331-358) |
| put off: one epoch of [queued expansions](queued-expansions.md) after day 6, seconds | none | 2.0 (1.9-2.2) |
| CPU seconds from day 6 until that epoch ends, with all background work | | 82 (78-82) |
| the six days and that epoch, seconds | 25.1 (25.0-25.4) | 24.8 (23.9-24.8) |
| the days' stages | 158 | 142, and 24 put off |
| bytes sent for each of their mentions | 2,408 | 1,513, and 6 put off |
| bytes written for each | 1,282 | 1,133, and 1 put off |
| queries during the days, p50 in ms | 5.5 (5.5-5.7) | 6.4 (6.4-6.7) |
| their p99 | 33.8 (31.1-34.0) | 31.7 (31.1-31.8) |
| a feed of 1,200 a second, acknowledged to found: p50 in seconds | 3.57 (3.39-3.62) | 0.92 (0.89-0.96) |
| its p99 | 5.08 (4.95-5.10) | 1.54 (1.49-1.55) |
| queries during the feed, p50 in ms | 5.8 (5.7-5.8) | 5.3 (5.2-5.4) |
| their p99 | 49 (47-49) | 28 (27-29) |
| the load, seconds | 65 (62-67) | 61 (59-64) |
| its CPU seconds | 1,048 (1,016-1,090) | 1,034 (1,017-1,055) |
| B-cubed F1 | .9663 | .9664 |
| its precision and recall | .9724, .9603 | .9733, .9595 |

**Better:** the days settle 9% sooner, take 8% less CPU time, send 37% fewer bytes and write 12% fewer.
A feed's mentions are found in a quarter of the time, and queries during it take 42% less at p99. The feed lasts only 15 s, and only in 0.4.0 does a pause precede it.

**No better:** at this size the work that the days put off takes about as long as they save, and the pause in which it runs uses more CPU time than they save.
The load is 7% faster by medians, but the ranges overlap, and its CPU time is the same. So is F1, and the queries' p99 during the days lies inside the range of 0.3.0.

**Worse:** queries during the days take 15% longer at the median, and were slower in every run. Recall is .0008 lower.
