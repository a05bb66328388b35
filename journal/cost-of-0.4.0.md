# What 0.4.0 costs the main job

0.4.0 adds features and fixes, and no speed work. The question was what they cost against 0.3.0 (`1622d81b`).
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

Later commits change the model's reading of names and numbers, and the index's terms. The final code, `0bbbf3a27`, was timed only at a smaller size, in the same way, on another VM:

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
