# A short plan for a feed's epochs

## The problem

On 32 real nodes a feed's mentions were found after 14 s, and at the p99 after 26 s. Its epochs took 26 to 42 stages, since a small epoch searches to the end. Each stage does little, but waits for whichever node stalls just then.
A mention waits for the epoch under way and then for its own. The floor is ten barriers: reading, admitting, two to attach, sampling, applying, and the index and the write.

[An earlier attempt](small-epochs.md#what-lost-yielding-to-the-feed) left work to the next epoch, and was removed because its snapshots said `settled`.

## What we built

A *short* epoch attaches, and runs one round. If probes or expansions are left, it says `settled: false`. The next epoch takes them up in the stages that it has anyway.
`ShortEpochSchedule` allows three in a row, so `ingest --wait` ends beside an endless feed, though it may wait for four epochs more. Two long epochs are never neighbours, and that pair was the p99.

An epoch is short only if all of this holds:

| condition | why |
| --- | --- |
| Its mentions came while the last epoch ran | A lone request is settled soonest by one ordinary epoch |
| The service is a cluster | A barrier costs `serve` nothing |
| At most 500 mentions a shard, and a tenth of the corpus | A larger one spends its time on tasks |
| No shard has a day's probes left | A short epoch takes up all stored probes, and a large day leaves 10 s of them |
| No refit or queued expansion is due, and no attempt has failed | Those need the ordinary plan |

## Options

We fed 36,000 mentions to 300,000 in 72 epochs on 16 shards in memory, once each. The tasks are those up to the ids, which add up to four, and the index and the write four more.
"Moved later" counts the fed mentions whose entity at the end is not the one that their own epoch gave them. F1 is B-cubed, at the end.

| ordinary, seed 5101 | tasks of a short epoch; of the others | F1: the fed mentions; joined or split | moved later |
| --- | --- | --- | --- |
| every epoch to the end | none; 18.7 (13 to 28) | .9710; .9168 | 158 |
| no round, and the pairs are stored | 7; 19.7 | .9710; .9135 | **2,897** |
| **one round** | 11.1 (11 to 12); 18.3 (18 to 23) | .9710; .9169 | 217 |

| skewed, seed 5102 | | | |
| --- | --- | --- | --- |
| every epoch to the end | none; 19.6 (13 to 33) | .9675; .9261 | 157 |
| no round | 7; 20.7 | .9673; .9227 | 2,494 |
| **one round** | 11.1; 19.7 (18 to 23) | .9675; .9261 | 215 |

The CPU was the same within 10%. So a short epoch has 15 tasks with the index and the write, and up to 19 if old entities merge or are renamed. The aim of 16 is met only by those that rename none.

**No round lost,** although its last snapshot was as good. It is the commit "Give a steady feed's epochs a short plan, and print the plans". We ran the gate on three nodes:

    coref bench --nodes 3 --cores 1 --mentions 200000 --days 0 --day-mentions 6000 --seed 5103 --pace 400 --quality --queries 20 --warm-up 0 --set idle-search=off

| | F1 less that from scratch: the fed mentions; joined or split | untouched entities that changed their id, of 35,900 |
| --- | --- | --- |
| before | +.0006; +.0039 | 5 |
| no round | +.0004; -.0003 | **65: fails** |
| one round | -.0001; +.0001 | 3 |

The first two still scored candidates while attaching. The likely cause of the 65 is that a mention was published in a small old entity which a round would have taken it out of. When it then leaves, the id has named two parties.

**A wrong guess.** Our first version also left out the pairing, and meant to store the first sampling's probes. But that sampling schedules none, since a round had always followed it. So the snapshots said `settled`, and F1 where the feed joins or splits fell from .920 to .882.
`ShortEpochsTest` now requires of every snapshot that it is settled just if no probe is stored, and that a short epoch joins old entities.

## What it gains

**Only the design that lost was timed,** and on one idle machine, where a barrier is cheap: 12 pinned nodes of two cores, 600 mentions a second for 20 s, in turn.

| acknowledged to found, s | before | no round |
| --- | --- | --- |
| p50 | 1.50, 1.27, 1.35 | 1.09, 1.19, 1.11 |
| p99, which is the cold start | 2.88, 2.70, 2.74 | 2.49, 2.59, 2.61 |

In memory, that design saved 21 of the 68 tasks of four epochs, with the attaching of its time. One round saves 23 of 75. With the ids, the index and the write, four epochs should have about 75 barriers in place of 100. Nothing has timed that on many machines.

## What stands in the way

Fifteen barriers that each wait for the slowest of 1,000 nodes are still over 2 s at the 140 ms that 500 nodes showed, and a mention waits for up to two epochs. A p99 of 3 s needs small tasks to run on both servers of a shard.
