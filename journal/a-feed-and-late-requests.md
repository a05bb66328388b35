# Around the stages: late requests, a feed's files, and the publish

**The problem.** On 32 real nodes, 8 to 18 s of a day lay outside its epoch, and a feed's epochs took 4 to 9 s, of which about 1.1 s were the last stage and what lies between epochs. Nothing below was timed on real machines.

## Late requests

On nine real nodes whose clients began within 6 s of each other, the trace of one day suggests that the log was read twice, and admission began 8 s after the last acknowledgement. The cut had been taken at a pause, and a late request had the first stage repeated.

Now a further stage reads only what has come since (`ReadLateMentionsStage`). It hands the first stage's mail on, within each shard, so admission still ranks all bodies of an id together. `LateRequestTest` finds the same rows as after one reading. It also caught that decisions lost their order, so they now carry the number of their reading. A successor is told each cut, and so repeats no task. A burst that outgrows a day still begins the epoch again.

The gain is one reading of the day, 2 to 9 s on the real nodes, on a day that has a late request. It costs a new view and a copy of about 200 bytes a mention. Since then [a day is read in parts](the-idle-core.md) as a rule.

| not built | why |
| --- | --- |
| Reading from the first request on | While a day floods in, the cores are busy with it. After that the reading is also the wait for late requests: without it that wait would be 0.8 s and not 2, and a request that misses it costs a second epoch of 14 to 22 s |
| Admitting in parts | Between strangers under one id the order of arrival decides, and a backup's replay takes an epoch at once. Admission is 0.7 s |

## Pauses between epochs

Three local nodes took a feed of 200 a second. After 25 of 62 epochs the loop waited 0.43 s, since an epoch that was shorter than one window of 200 ms passed for none. A few mentions that found the service idle waited as long. Neither does now: one of 71 gaps was over 0.3 s. **The time from acknowledged to found did not improve** in that one pair of runs (p99 1.06 and 1.09 s). The machine was overloaded, other work lay between the two builds, and the epochs took 294 ms for 216.

## What a small epoch writes

One process ran epochs of 60 mentions on 3 million in four shards, which is a real node's share of 1,200 a second. An epoch took 147 ms of CPU, and its last stage 60.

| | ms |
| --- | --- |
| creating, syncing and moving 12 files, one copy of each | 17 |
| filling them, with the young segments that they take in | 11 |
| planning merges; the same again in the background | 8; 8 |

**Large merges of young segments are now prepared in the background,** as those of old ones were. A delta takes in at most 256 KiB. With epochs of 120, over 800 epochs, once each:

| CPU ms to fill an epoch's files | p50 | p90 | p99 | most |
| --- | --- | --- | --- | --- |
| before | 15 | 28 | 61 | 260 |
| after | 14 | 19 | 24 | **27** |

Among hundreds of shards, each epoch waits for the last column. The bytes written rose by 1%.

**An epoch still waits until a prepared file is on three disks.** A small epoch no longer joins slices beyond 2 MiB, but the largest file of that run had 5.8 MB, against 4.2 before. We did not store such files ahead. A discarded attempt deletes all unpublished files, so a later one could adopt a file whose deletion is on its way, and a purge would have to know of it too.

**One file for a shard's three families was not built.** It would save two thirds of 17 ms on each of three copies, about 35 ms a node. For that, a lost file of a derived table would also be a loss of the record, and the collector, the salvage and the backups would need files of several families.

## Waiting for no single node

| step | waited for | now |
| --- | --- | --- |
| storing a file | all three owners, and a substitute only after 3 s | a substitute once the last lags by 200 ms, and by twice the others' time. The owner is avoided only if it stays silent for 3 s |
| counting the copies | every node, for up to 1 s: two calls, of which one listed its folder | one call that names the files. It ends once each has three copies. After an epoch of under 5 s it waits 150 ms for a silent owner, since no disk is replaced in that time |

`StalledOwnerTest` has both. Loading the new files already waited for only one server of each shard. The pointer's transactions took 40 to 90 ms on the local nodes, and are unchanged. So is the view, which each epoch announces anew.

## Eight shards a node

A day's segment of under 2 MiB counted as young, and the next days wrote it again. That limit now follows the shards for each core, down to a quarter. One process ran days of 90,000 on a million (`--seed 392`), once each, from the second day on:

| shards on the core | bytes written a mention: fixed limit | scaled | CPU µs of the last stage: fixed | scaled |
| --- | --- | --- | --- | --- |
| 4 | 728 | the same | 7.9 | the same |
| 8 | 727 | 727 | 9.5 | 9.2 |
| 16 | 990 | **720** | 14.4 | 10.2 |

We had expected eight to need it, and at this size of day they do not. They would for a day of half the size. The whole day took 163 µs a mention with four shards, and 164 to 166 with eight, without a network.

The shares that are divided by the number of shards bound what all senders bring to one shard. With twice the shards each halves, and the traffic between two shards falls to a quarter, so they needed no change. `backlog` is still for each shard: with eight shards a core, halve it, or a load's passes take twice the disk.
