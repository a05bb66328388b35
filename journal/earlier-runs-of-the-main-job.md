# Earlier runs of the main job

These runs of `coref bench` are from the time when epochs ran on Spark. They show what each round of changes gained, and which aims it missed. [The results](../docs/results.md) have the current figures.

## Before and after the new layout, erasure, users and TLS

    ./coref bench --nodes 4 --first-cpu 0 --mentions 1400000 --day-mentions 120000 --days 3 --queries 40 --seed 1580 --warm-up 3 --no-verify

One otherwise idle 32-core AMD EPYC VM. The two commits ran in turn, three times each: medians, with ranges. No answer was wrong; the snapshots were not verified.
The later commit has TLS between its nodes, and also other rules for refits. Nothing was erased during the runs.

| | `af8139b` | `552308d` |
| --- | --- | --- |
| the base of 1.4 million, seconds | 147 (146-157) | 154 (151-160) |
| of which until all was acknowledged | 7.7 (7.6-9.9) | 14.3 (14.1-15.2) |
| and the nodes' CPU seconds | 461 (461-491) | 499 (489-517) |
| three days of 120,000, seconds | 25.6 (24.6-27.5) | 26.1 (23.8-29.6) |
| new mentions per core-second | 3,520 (3,268-3,664) | 3,443 (3,045-3,778) |
| CPU for each, in all roles, µs | 215 (203-227) | 220 (200-245) |
| queries, p99 in ms; none failed | 14.8 (13.0-15.1) | 15.2 (14.3-15.6) |

**Days are not measurably slower.** In the later commit's slowest run one day took a second epoch. **Acknowledging a cold cluster's base takes nearly twice as long,** and a day's 0.45 s for 0.3.
That makes the load about 5% longer, with overlapping ranges. We suspect TLS on the way to the bookies, and have not timed it apart.

## Before and after the work on a day's cost

    ./coref bench --nodes 4 --first-cpu 0 --mentions 2000000 --day-mentions 120000 --days 4 --queries 40 --seed 1576 --quality

One 32-core AMD EPYC VM, each node pinned to one core. The two commits ran in turn, three times each: medians, with ranges. All six runs passed every check.
The two small clusters of the skew test below ran on other cores while the base was loaded, and nothing else did. The later commit also has other keys and another model.

| | `962b518` | `570ecca` | aim |
| --- | --- | --- | --- |
| the base of 2 million, seconds | 250 (224-287) | 226 (195-242) | |
| and the nodes' CPU seconds | 794 (715-901) | 714 (624-754) | |
| four days of 120,000, seconds | 56.0 (49.7-72.2) | 40.2 (37.0-42.0) | |
| new mentions per core-second | 2,142 (1,661-2,413) | 2,986 (2,857-3,240) | |
| CPU for each, in all roles, µs | 355 (311-457) | 246 (228-263) | 130: **missed** |
| stages a day | 22.8 (22.8-23.0) | 15.0 | 15 |
| queries, p99 in ms; none failed | 18.2 (15.0-21.9) | 14.9 (14.3-15.1) | 50 |
| bytes sent for each new mention | 2,292 | 2,217 | |
| bytes written for each, to one copy | 1,427 | 759 (741-766) | |
| proposals scored and mentions moved, for each | 8.7, 0.20 | 6.3, 0.06 | |
| B-cubed precision, recall, F1 | 0.972, 0.952, 0.962 | 0.972, 0.963, 0.968 | |
| F1 less that from scratch, worst run: overall | +0.0027 | +0.0015 | -0.005 |
| on the days' mentions | +0.0002 | +0.0003 | -0.005 |
| on the old mentions of the entities that they name | +0.0020 | +0.0011 | -0.005 |
| where they join or split old entities | -0.0046 | -0.0067 | -0.02 |
| untouched entities that changed their id, worst run | 16 of 290,018 | 39 of 281,095 | 0.1% |
| recall lost to the search | not reported | 0.0073 (0.0071-0.0077) | |

**A day takes about a quarter less time and CPU, and the ranges do not overlap.** The medians overstate it a little: the machine grew slower from run to run, and the old commit
had taken 49.2 s and 307 µs in the comparison below. The best run of each gives 26% less time and 27% less CPU. The load is not shown to be faster. [Where the rest goes](cheaper-stages.md#where-a-days-cpu-goes).

**Skew** at `570ecca` made the base take 1.12 to 1.21 times as long, where 1.5 is allowed: 81.8 s (78.1-85.4) against 71.7 (64.6-73.0). Three days took 32.1 s (27.7-33.1) against 35.4 (32.2-37.5).
The command is that of the next section with `--seed 1577`, with and without the two shares, side by side. These runs were not verified.

## Before and after attaching first

    ./coref bench --nodes 4 --first-cpu 0 --mentions 2000000 --day-mentions 120000 --days 4 --queries 40 --seed 1561 --quality

One otherwise idle 32-core AMD EPYC VM, each node pinned to one core, and only 40 queries a second. The two commits ran in turn,
three times each: medians, with ranges. All six runs passed every check. The later commit also has other keys and another model.

| | `962b518` | `cd9f2f5` | aim |
| --- | --- | --- | --- |
| the base of 2 million, seconds | 208 (193-231) | 216 (213-224) | |
| and the nodes' CPU seconds | 661 (618-729) | 687 (678-709) | |
| four days of 120,000, seconds | 49.2 (43.4-61.4) | 44.2 (39.2-45.2) | |
| the slowest day of the twelve | 16.1 | 12.8 | |
| new mentions per core-second | 2,441 (1,955-2,766) | 2,717 (2,652-3,064) | |
| CPU for each, in all roles, µs | 307 (276-379) | 270 (247-287) | 130: **missed** |
| stages a day | 23.0 (23.0-27.5) | 16.0 (15.8-20.3) | |
| queries, p99 in ms; none failed | 16.4 (15.3-17.2) | 13.2 (10.9-13.4) | 50 |
| bytes sent for each new mention | 2,296 (2,296-2,309) | 3,027 (3,022-3,030) | |
| bytes written for each, to one copy | 1,430 (1,430-1,440) | 727 (699-731) | |
| proposals scored and mentions moved, for each | 8.7, 0.20 | 12.2, 0.06 | |
| B-cubed precision, recall, F1 | 0.972, 0.952, 0.962 | 0.971, 0.963, 0.967 | |
| F1 less that from scratch, worst run: overall | +0.0034 | +0.0015 | -0.005 |
| on the days' mentions | +0.0007 | +0.0006 | -0.005 |
| on the old mentions of the entities that they name | +0.0023 | +0.0006 | -0.005 |
| where they join or split old entities | -0.0014 | -0.0130 | -0.02 |
| untouched entities that changed their id, worst run | 13 of 290,167 | 41 of 281,141 | 0.1% |
| recall lost to the search | not reported | 0.0089 (0.0083-0.0089) | |

**These runs do not show that a day became faster.** The medians are 10% lower in time and 12% in CPU, but the ranges overlap. The load is no faster.
What did change is counted work: 30% fewer stages, half the bytes written, and a third more bytes sent. Where days join or split old entities, F1 rose
from 0.881 to 0.892, but from scratch it rose further, from 0.882 to 0.905. In one run of each commit a day took two epochs, which gives the high counts of stages.

**Skew,** at `e210c52` on the same kind of VM, three runs each in turn. One name and one company each had an eighth of the mentions. The base took 78.5 s (71.1-80.4) against 64.9 (64.8-67.8), or 1.21 times as long.
Three days took 34.5 s (30.9-37.6) against 37.8 (35.3-39.7). The aim is 1.5 times at most. These runs were not verified.

    ./coref bench --nodes 4 --first-cpu 0 --mentions 600000 --day-mentions 60000 --days 3 --queries 40 --seed 1562 --warm-up 3 --no-verify --hot-name-share 0.125 --giant-share 0.125

## The baseline

Commit `4872049`, tagged `baseline`, is the first in which `coref bench` does the main job from start
to finish. Later versions are measured against it:

    ./coref bench --nodes 8 --first-cpu 0 --mentions 1000000 --days 3 --seed 2031

One otherwise idle 32-core AMD EPYC VM, each node pinned to one core, 2,000 queries a second. The two
commits ran in turn, three times each: medians, with ranges. All six runs passed their checks (without
`--quality`): no wrong answer, every mention once, the score exact.

| | `baseline` | `6cdf22f` |
| --- | --- | --- |
| the base of a million, seconds | 170.6 (167.1-180.8) | 78.9 (75.0-80.9) |
| three days of 30,000, seconds | 113.4 (97.6-118.3) | 27.3 (23.8-27.6) |
| of which outside epochs | 5.7 (4.5-5.8) | 4.1 (3.8-4.2) |
| the nodes' CPU seconds in those days | 833 (717-836) | 193 (168-199) |
| **new mentions per core-second** | **99** (95-115) | **412** (408-472) |
| queries, p50 in ms | 20.2 (16.6-23.4) | 2.1 (1.9-2.3) |
| queries, p99 in ms | 510 (457-2,769) | 25 (24-28) |
| queries that failed during the days | 0 | 0 |
| bytes sent for each new mention | 7,704 (7,677-8,047) | 2,402 |
| bytes written for each, to one copy | 3,159 (2,925-3,307) | 969 |
| the cores' time in stages: on tasks | 42% (37-43) | 61% (61-62) |
| and waiting at barriers | not reported | 30% (28-30) |
| B-cubed F1 | 0.894 | 0.957 |

The days are 4.2 times as fast, and still **miss the target of 2,000 mentions per core-second**. The target is
set for a base of 20 million; a day as small as this one is mostly the fixed cost of its stages. The
p99 met its target of 50 ms. Here the network is loopback: [on real nodes](#on-real-nodes) queries are far slower.
**On this VM the baseline ran at half the speed that it had on those below,** so compare ratios between them, and not rates.

Earlier commits were timed in the same way, with other seeds, and the baseline again beside each.
Queries were faster at `c02689e` than at `15813f5`; that has [since been mended](sharing-a-core.md#where-that-leaves-us).

| commit | seed | new mentions per core-second | the baseline beside it | p50 in ms | p99 in ms | B-cubed F1 |
| --- | --- | --- | --- | --- | --- | --- |
| `f04c69e` | the default | 227 (225-286) | 170 (159-216) | 10.3 (9.8-13.5) | 106 (93-112) | 0.936 |
| `c02689e` | 77 | 391 (373-426) | 206 (156-219) | 1.6 (1.5-1.7) | 16 (16-19) | 0.955 |
| `15813f5` | 2029 | 656 (612-694) | 213 (194-221) | 3.8 (3.5-4.9) | 43 (39-54) | 0.955 |

## On real nodes

VMs of one core, 4 GiB and 8 GiB of disk (AMD EPYC), run with [the ladder's scripts](../bench/ladder/README.md).
[results/scale.csv](../bench/results/scale.csv) has every run, the failed ones too. Each is a single run. Unless another is named, the commit is `6cdf22f`.

**These machines are slow.** Their network is a mesh of tunnels that uses the same core. For these runs 68 machines were in it: about a fifth of each core went to
work outside our processes, and the hosts took another 4 to 12%. The *earlier* figures had up to 250 in the mesh, which took more, so not all of the gain is ours.

### Eight nodes with a bulk load and TLS

The setting `bulk-load`, of this run and the next, [has since been removed](bugs/refits/bulk-load-holds-epochs.md).

`57dfe437`; one run, with no other machines in the mesh but the client. It was **not verified**, for want of time, and its precision and recall are those of a sample of 39,604 mentions.

    bench/ladder/node DIR RESULTS HOST HOSTS --set bulk-load=on --set idle-search=off
    bench/ladder/client $HOSTS --mentions 24000000 --days 3 --seed 1708 --queries 80 --no-verify

| | | aim |
| --- | --- | --- |
| loading 3 million a node, minutes | 18.5 | 12: **missed** |
| days of 720,000, seconds | 50.4, 50.3, 66.2 | |
| **new mentions per core-second** | **1,618** | 3,500: **missed** |
| a day's mention, µs: wall time × cores; CPU of all roles | 618; 339 | |
| stages in each day | 15, 15, **36** | 15: **missed** once |
| queries: p50, p99 in ms; failed | 11.3, 48.2; 0 of 13,361 | p99 50 |
| B-cubed precision and recall | .971, .948 | |
| recall lost to the search | .017 | .02 |
| the fullest disk at its peak, GiB: the load, the days | 5.7, 4.9 | |

The third day needed a second epoch to settle, which cost 13 s. In stages, the cores spent 63% on tasks, 11% on the exchange and 25% at barriers.
**These days are slower than [those of `975c5bc`](#eight-nodes-on-stock-spark-attaching-first),** which took 44 s and 279 µs of CPU; the run below used 271. We do not know how much of that is TLS, other code, or other machines, whose speeds differ by up to a factor of two.

### Thirty-two and eight nodes, with a bulk load

`820cea6f`; one run each. **The two clusters ran at the same time, in one mesh of 45 machines,** so the eight nodes' times are not strictly comparable with the other runs'. Of the 32 nodes, the five seeds had two cores: 37 in all.
That commit has no TLS between nodes. Neither run was compared with resolving from scratch.

    bench/ladder/node DIR RESULTS HOST HOSTS --set bulk-load=on --set idle-search=90      # on eight nodes: off
    bench/ladder/client $HOSTS --mentions 96000000 --days 3 --seed 1632 --queries 80 --no-verify --part I --parts 4
    bench/ladder/client $HOSTS --mentions 24000000 --days 3 --seed 1608 --queries 80 --no-verify
    coref search-loss --url URLS --mentions 96000000 --days 3 --seed 1632

| | 8 nodes | 32 nodes | aim |
| --- | --- | --- | --- |
| loading 3 million a node, minutes | 21.6 | 22.1 | 12: **missed** |
| days of 3%, seconds | 56.1, 50.7, 49.4 | 65.9, 69.0, 65.4 | |
| **new mentions per core-second** | **1,728** | **1,166** | 3,500: **missed** |
| a day's mention, µs: wall time × cores; CPU of all roles | 579; 271 | 858; 344 | |
| stages in a day | 15 | 15 | 15 |
| queries' p99 in ms, of each client | 49.9 | 29, 39, 46, **72** | 50: **missed** by one client |
| queries that failed or were wrong | 0 of 12,505 | 0 of 64,007 | |
| B-cubed precision and recall after the days | .970, .950 | .972, .942 (a sample) | .97, .94 |
| and after ten idle minutes | | .971, .953 | |
| verified, and no mention missing | yes, after the days | yes, after the idle minutes | |
| recall lost to the search, after the days | .016 | .017 | .02 |
| and after ten idle minutes | | .007 | .01 |
| the fullest disk at its peak, GiB: the load, the days | 6.0, 5.1 | 6.2, 5.1 | |

Samples have about 40,000 mentions. The idle search was made to wait 90 s, not 30, so that the days' result could be measured first; the idle minutes leave that extra minute out. [What it did in them](idle-search.md).

**Where a day goes,** in seconds of wall time, and how the cores spent the stages:

| | 8 nodes | 32 nodes |
| --- | --- | --- |
| the query index, and writing segments | 11.3 | 13.5 |
| scoring candidates | 8.0 | 11.6 |
| blocking, and selecting candidates | 11.1 | 16.8 |
| reading, admitting and routing mentions | 7.2 | 7.8 |
| initial clustering | 5.6 | 7.2 |
| forming and sampling super-entities, and applying the result | 4.7 | 5.3 |
| outside epochs, mostly sending the day | 4.0 | 4.1 |
| tasks; the exchange; waiting at barriers | 55%; 13%; 33% | 43%; 9%; 48% |

No stage dominates. The aim allows 286 µs of wall time × cores, and our own processes use nearly that in CPU alone on eight nodes. The kernel and the tunnels add a third to it, and the rest is mostly waiting for the slowest node.
The machines are far from alike: beside the idle search, exporting an equal slice took the one-core nodes 76 to 254 s. On 32 nodes the waiting includes the seeds' second cores, which get no more shards. No day amended the model, which had cost [27 s a day](#thirty-two-nodes-on-stock-spark).
The load's time is broken down in [the journal](bulk-load.md#what-it-gains).

The eight nodes went on for five more days, of 51 to 59 s each, to 3.7 million mentions a node. In the next one a machine vanished, and we do not know why. That day took 122 s, and the following one 96.
The seven that were left then held 4.5 million each, in 5.4 to 6.2 GiB, with the lost copies perhaps not all rebuilt. We stopped there, and did not verify that snapshot.

### Eight nodes on stock Spark, attaching first

`975c5bc` with the change of `b307dae`; one run, with no other machines in the mesh but the client. The nodes had `--set idle-search=off`. It was not compared with resolving from scratch.

    bench/ladder/client $HOSTS --mentions 24000000 --days 3 --seed 1508 --queries 80 --no-verify

| | | aim |
| --- | --- | --- |
| loading 3 million a node, minutes | 19.2 | 12: **missed** |
| days of 720,000, seconds | 44.1, 45.0, 43.5 | |
| **new mentions per core-second** | **2,036** | 3,500: **missed** |
| a day's mention, µs: wall time × cores; CPU of all roles | 491; 279 | |
| stages in a day | 16 | 15: **missed** |
| queries: p50, p99 in ms; failed | 7.8, 45.5; 0 of 10,615 | p99 50 |
| B-cubed precision and recall of all 26 million, verified | .969, .945 | |
| recall lost to the search, on a sample of 39,634 | .015 | |
| the fullest disk at its peak, GiB: the load, the days | 5.7, 5.3 | |

Of a day, the directory and writing took 11.3 s, scoring 9.5, probing 4.6, gathering 4.5 and admitting 3.3. In stages, the cores spent 66% on tasks, 12% on the exchange and 22% at barriers.

### Thirty-two nodes on stock Spark

`1ab99ba`; one run, with four clients. The five seeds had two cores, so 37 in all. It was **not verified**, and its precision and recall are those of a sample of 40,000 mentions.

    bench/ladder/client $HOSTS --mentions 96000000 --days 3 --seed 1532 --queries 80 --no-verify --part I --parts 4

**The load took 33 minutes, and then ended in a refit of 20.** Its epochs took 102 to 137 s for as many mentions a node as took 60 to 66 s on eight. One cause is that
[values turned common](values-that-turn-common.md) during the load. The one epoch that we looked into summarized its mentions twice for that, and scanned all old ones: 13 s of its 115, at a quarter of the final size.
Its other stages were slower too. We have not found why this load needed a refit and the smaller one did not.

| | | aim |
| --- | --- | --- |
| days of 2.88 million, seconds | 88.5, 92.5, 88.9 | |
| **new mentions per core-second** | **865** | 3,500: **missed** |
| stages in a day | 17 | 15: **missed** |
| one client's queries: p50, p99 in ms; failed | 11.2, 67.1; 0 of 21,605 | p99 50: **missed** |
| B-cubed precision and recall | .971, .944 | .97, .94 |
| recall lost to the search, before any idle search | .016 | .02 |

**Every day amended the model,** which took 27 s of its 90: 22 for the scan, and 5 for summarizing again. Scoring took 16 s, the directory and writing 10, and probing 8.
In stages, the cores spent 58% on tasks, 9% on the exchange and 33% at barriers.

### The main job on eight nodes

    CORPUS='--mentions 20000000 --seed 170 --no-verify'
    bench/ladder/client $HOSTS $CORPUS --days 0
    bench/ladder/client $HOSTS $CORPUS --days 1 --warm-up 90     # then --days 2 --warm-up 15, and --days 1 --queries 0
    bench/ladder/client $HOSTS $CORPUS --day-mentions 60000 --days 3 --pace 1200 --pace-seconds 50

The last snapshot was verified. The base of 2 million (seed 174) was on other nodes, and was not. None of these runs was compared with resolving from scratch.
A smaller one was, at `18a24da` on the Xeon VM (`./coref bench --nodes 4 --mentions 2000000 --days 3 --queries 300 --quality --seed 2041`), and passed: F1 was 0.0002 above that from scratch overall,
0.002 below on the days' mentions, and 0.010 below where they join or split old entities.

| under 2,000 queries a second | now | earlier (`dce9b34`, `03660c4`) | aim |
| --- | --- | --- | --- |
| a day of 600,000 on 20 million, seconds | 104, 107, 109 | 357 | 37.5 |
| **new mentions per core-second** | **705** | 210 | 2,000: **missed** |
| the same without queries | 1,963 (38.2 s) | 1,154 | |
| queries in the first of those days: p50, p99 in ms | 15, 275 | | p99 50: **missed** |
| and in the other two, after a short warm-up | 18, 1,364; 0.2% failed | | |
| time at barriers in those days | 17 to 21% | 44% | 25% |
| a day of 60,000 on 20 million, seconds | 33, 33, 56 | 80, 52 | twice the next: **missed**, 2.3 times |
| the same on 2 million | 18, 18, 17 | 23, 22, 21 | |
| queries in those days, p99 in ms: 20 million, 2 million | 612, 134 | 1,955, 520 | 50: **missed** |
| paced at 1,200 a second, found after (p99): 20 million, 2 million | 87 s, 19 s | not run, 33 s | 15 s: **missed** |
| loading the 20 million, no queries, seconds | 1,003 | 1,747 | |
| the fullest disk at its peak, GiB | 5.3 | 6.8 | |

Queries still take most of these nodes: the servers get 0.35 of a core and the executors 0.18, against 0.42 without queries. For each new mention, a 3% day sends 2.2 KB between
shards, writes 1.2 to 1.6 KB to each copy, scores 8.9 proposals and moves 0.2 mentions. The exchange takes a tenth of the time that tasks do.
The day without queries is a 26th of loading from scratch. A refit of 20 million took 7 minutes at `dce9b34`, and was not timed again.

### Skew

The same, with `--hot-name-share 0.25 --seed 171` or `--giant-share 0.25 --seed 172`, at the same time on other nodes. Both were verified.

| | ordinary | one entity of 5 million | one name on 5 million | aim |
| --- | --- | --- | --- | --- |
| the base, seconds | 1,003 | 912 | 1,128 | 1.5 times |
| days of 600,000 under 2,000 queries a second | 104, 107, 109 | 85, 106, 131 | 119, 121, 137 | 1.5 times |
| a day without queries | 38.2 | 38.1 | 42.4 | |
| time at barriers, under queries | 17 to 21% | 21 to 22% | 31 to 35% | 25% |
| the busiest executor's CPU in the load, against the mean | 1.13 | 1.14 | 1.26 | 2 |
| most memory in an executor, GiB | 1.2 | 1.3 | 1.5 | |
| B-cubed precision and recall on those 5 million | | 1.000, 0.992 | 0.979, **0.678** | |

### The ladder

**The largest run is 384 million mentions on 128 nodes,** at an earlier commit, and it was not clean. The largest clean one is 96 million on 32, here and [above](#thirty-two-and-eight-nodes-with-a-bulk-load). We did not run 300. With 3 million mentions a node:

    bench/ladder/client $HOSTS --mentions 96000000 --days 4 --warm-up 45 --hot-name-share 0.00167 --seed 173 --no-verify

| nodes (cores) | 8 | 32 (35) | 128 (133) | aim |
| --- | --- | --- | --- | --- |
| commit | just before `d9e3702` | `6cdf22f` | `b3025bc` | |
| the base, millions | 24 | 96 | 384 | |
| minutes until loaded and settled | 23.5 | 23.3 | 59, and not settled | 20: **missed** |
| mentions per core-second in the load | 2,131 | 1,962 | 816 | |
| queries a second during the days | 500 | 2,000 | | |
| a day of 3%, seconds | 105 | 102, 99 | failed | 100 |
| new mentions per core-second | 858 | 816 | | |
| with one node ten times slower | 189 | 136: 1.34 times | | 1.3 times: **missed** |
| with a node killed | never ended | 160 | | |
| queries in all four days: p50, p99 in ms | | 16, 5,850; 0.3% failed | | 50: **missed** |
| verified, and no mention missing | up to the day of the kill | yes, on the 31 left, in 5 minutes | before its refit | |
| B-cubed precision, recall | 0.962, 0.915 | 0.973, 0.905 | 0.973, 0.835 | precision 0.95 |
| during the load, the distributor's share of a core | 0.04 | 0.09 | 0.17 | |
| and that of the busiest voter | 0.07 | 0.10 | 0.27 | |
| ZooKeeper: requests and transactions a second | 191, 43 | 421, 154 | 2,316, 324 | |
| znodes, watches | 8,200, 280 | 14,000, 1,050 | 46,400, 5,200 | |
| the fullest disk at its peak, GiB | 7.6 | 6.7 | 7.5 | 6: **missed** |

Eight nodes under 500 queries a second are asked as much each as 32 under 2,000. On eight, copying the killed node's share filled the others' disks and stopped the epochs; on 128, a day during
the refit did. Both have [since been mended](room.md), but **neither rung has been run again**. At `6cdf22f` eight nodes loaded 20 million at 2,492 a core-second, which would be 20 minutes for 24 (extrapolated).
[The journal](climbing-the-ladder.md) has the rest.

![Rates, latency and precision by the number of nodes](../bench/results/scale.png)
