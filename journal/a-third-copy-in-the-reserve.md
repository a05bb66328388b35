# A third copy in the reserve

**The problem.** [0.4.0 gave up the third copy](two-copies-of-derived-tables.md) of the derived tables on dense disks, unasked. Two nodes that were down together then stopped the epochs, and failed one query in seven.
The testers' report on speed estimates that overlapping reboots would do so about twice a week on 1,000 nodes. Meanwhile each disk kept 1.3 copies' worth free, for a rebuild that a third copy makes needless.

## Options

D is one copy of a node's share of the derived tables: 1.1 GB at 3 million mentions. The figures are arithmetic.

| option | at rest, and kept free | |
| --- | --- | --- |
| Three copies, and the whole reserve beside them | 4.3 D | A disk of 8 GiB refuses mentions before it has 3 million. It stays as `derived-copies=3` |
| Three copies and no reserve | 3 D | An upgrade, a salvage and a purge would wait for disk, and a purge has a deadline |
| The third copy is fetched after the publication | 3.3 D | It keeps a day's time. But for 10 to 30 s after each day the newest files have two copies, and one missing file stops as much as all |
| A refit's new generation has two copies, and the one in use keeps three | 3.3 D | Epochs write to both generations, so two nodes would stop them all the same, unless the refit were given up |
| **Three copies at once. The third counts as reserve, and is lent to work that has no room otherwise** | **3.3 D** | Chosen. Ingest stops at the same size as before |

## The rule

`ThirdCopyLoan` has it. A loan begins when a rebuild writes one copy for lack of room, or when a refit has no room and would have it without the third copy. A purge is such a refit.
It ends 75 s after the last sign of that work, by when the replaced tables are gone. The plan in ZooKeeper carries it to the next distributor, and brings a cluster of 0.4.0 back to three copies after its upgrade.

The switch by the disks' sizes is deleted, with the nodes' reports of those sizes and the checker's fault for it.

## What it costs

    ./coref bench --nodes 12 --cores 1 --first-cpu 0 --mentions 600000 --day-mentions 120000 --days 2 --queries 120 \
        --seed 81101 --warm-up 3 --no-verify --no-search-loss --set idle-search=off

A fresh VM of 32 cores, three runs each in turn: the commit before with `derived-copies=2`, as dense disks had it, and this change.

| | two copies | three |
| --- | --- | --- |
| two days, seconds | 12.2, 10.9, 12.3 | 13.6, 11.0, 12.1 |
| their CPU seconds | 130, 123, 134 | 146, 123, 138 |
| the load, seconds | 41.8, 42.9, 38.5 | 46.7, 40.2, 47.6 |

The days' medians are equal, and the load's is 12% higher. The first and last runs with three copies waited far longer for the host's CPUs, so that is noise in part.
All nodes shared one disk and had no network between them. On real machines a day sends about 46 MB more from each node, and the median disk at 3 million mentions goes from 4.8 to 6.0 GB: both are the testers' estimates.

## What is left

- **During a loan, two nodes can still stop the epochs.** At full density that is each purge and refit.
- A node checks the room for an upgrade before it can read a manifest, and does not count its third copies. That is right for folders of 0.4.0 and earlier. The next change of format has to count them.
