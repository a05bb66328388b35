# What the fixes of 0.5.0 cost the main job

    ./coref bench --nodes 24 --first-cpu 0 --mentions 1200000 --day-mentions 300000 --days 2 --queries 240 --seed 81107 \
        --warm-up 3 --no-search-loss --set idle-search=off

A fresh VM of 32 AMD EPYC cores. 0.4.0 (`e3f03a7f7`) and `511b86402` ran in turn, three times each. Every run exited with 0, and no query failed.

| | 0.4.0 | `511b86402` | medians, new over old |
| --- | --- | --- | --- |
| two days, seconds | 15.4, 15.1, 16.5 | 24.0, 26.9, 26.9 | 1.75 |
| the same with the expansions that 0.4.0 put off | 18.6, 18.6, 21.7 | | 1.45 |
| seconds in tasks, with those expansions | 197, 194, 210 | 226, 253, 246 | 1.25 |
| stages of a day | 25 | 50.5 | |
| the load, seconds | 50.2, 52.1, 51.7 | 55.6, 56.6, 56.9 | 1.09 |
| queries, p50 in ms | 8.4, 8.5, 8.7 | 9.6, 10.4, 10.1 | 1.19 |
| p99 | 48, 33, 41 | 40, 51, 54 | 1.25 |
| bytes sent; written for a mention | 1,456; 603 | 1,544; 659 | 1.06; 1.09 |

**A day now takes two epochs,** since a snapshot is `settled` only once its queued expansions are done. 0.4.0 stopped the clock before them. That is the first thing to win back, perhaps by expanding within the day's epoch.
The rest was not divided among the changes. The larger name index, the counts of contacts and the new terms of the model all add work. Both versions had three copies here, since the disks were not dense: [that cost](a-third-copy-in-the-reserve.md#what-it-costs) comes on top.

## After the speed work

A day is one epoch again. With the command of [the results](../docs/results.md#24-nodes-on-one-machine), which has smaller days than the one above:

| | 0.4.0 | `aa3f9d65c` |
| --- | --- | --- |
| five days, seconds | 19.9, 19.9, 19.6 | 22.7, 23.8, 21.6 |
| the expansions that were put off | 5.4, 7.7, 6.5 | none |
| the load | 52.1, 50.2, 49.2 | 57.2, 54.9, 53.1 |
