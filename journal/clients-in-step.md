# Where a first load's time goes, and clients that keep in step

**The problem.** The [sorted base](a-sorted-base.md) saved CPU in one process, but on 24 nodes it was slower than the ordinary load. And it had never run with more than three clients.
`bench/first-load` was written to show the steps, the stages and each role's CPU.

## On 24 nodes

    bench/first-load --nodes 24 --mentions 2400000 --seed 4107

One client, resident workers, on a 32-core AMD EPYC VM that ran nothing else, though its host was busy. Old (`5c77558f`) and new (`b4f48275`) ran in turn, three times each. Seconds, in the order of the runs.
The new commit also has others' work on the engine, and two more indexes to write.

| | old | new |
| --- | --- | --- |
| the client generates, samples and sorts | 41, 28, 26 | 11, 11, 10 |
| it uploads the survey | 12, 10, 7 | 2.5, 2.5, 2.0 |
| the distributor fits, between stages | 18, 12, 11 | 13, 13, 10 |
| the first epoch's stages | 58, 50, 45 | 48, 43, 41 |
| of those, the scan for prolific entities | not printed, 6.5, 5.7 | 0.7, 0.6, 0.6 |
| two epochs until settled | cut off, 14, 13 | 14, 13, 12 |
| **all** | over 140 (our timeout ended it), 125, 112 | **101, 93, 84** |

That is about what the ordinary load took (75 to 96 s, on another day and seed), and far from the 15 s that the work takes on warm cores.

- **The client was one cause.** One thread made all the lines, the sort wrote its runs under the lock, and the survey's chunks went one at a time. All three now run in parallel.
- **Cold code is the largest.** A worker spends 360 to 410 µs on each of its first 100,000 mentions, and 123 on average over its first million. Its compilers take about 20 s in all. We did not remove that.
- **Wrong guesses:** there were no small epochs, and the base never became an ordinary load.

Two things are left that we saw too late to measure. The epoch after the last mentions does little, yet takes 10 to 13 s. The servers' warm-up probably slows it, since that pauses only for an epoch with many new mentions.
And the fit could run beside the first two stages, but only a distributor with several cores would gain.

## Many clients

Clients raced for the backlog, and slept for up to 4 s after a 429. So a cut could hold two epochs' worth of one part and none of another, which divides each name among epochs. We found that by reading, and did not measure its cost by itself.

Each client now sends as far in the order of names as the share of the base that the distributor has taken up, and one epoch more (`PartPacer`). The distributor cuts at once when it has published, before the next names come.
In a simulation of 1,000 clients whose speeds differ nineteenfold, no name is divided. On four nodes with four clients, the first epochs were within 1% of the size asked for. **No more than four real clients were run.**

| not built | why |
| --- | --- |
| A barrier in ZooKeeper | A dead client would leave it open, and 1,000 clients would write to it in each epoch |
| One step for each published epoch | A client that starts again, or is a step ahead, never finds the others |
| Sending only between epochs | The nodes would wait for the slowest client in each epoch |

A missing part holds the share back. So a client also goes on whenever all that it has sent is published. With 1, 500, 800 or 999 of 1,000 parts alive, the simulated load takes at most twice the epochs.

## Smaller changes

One run each, on a busy machine.

| change | gain |
| --- | --- |
| A survey's words are written sorted. In a hash table's own order, inserting them into another takes quadratic time | That stage took 26 s on real machines with 6 million mentions a part. We take this for the cause, and did not repeat that run |
| A name is spread from the moment that it turns hot, so a part is never sorted twice | not measured |
| The sort holds its lines packed | The client's collector took 3.8 µs a mention, from 5.2, but on a larger part |
| One round in an epoch; the next epoch does the rest | 16 stages for 21. F1 .9635 against .9634 on 3 million. **No CPU:** 312 s against 281, on other cores |
| Epochs of 1.6 times the size on a cluster | By calculation, 3 million a node take 11 epochs for 16, and merges fall due only from the 13th. Four nodes wrote 480 bytes a mention for 4 million |
| The benchmark's clients poll less often, and each uses three gateways | not measured by itself |

**Rejected: scoring no weak candidates in a base.** Of 4.3 million scored pairs, the 2.3 million with under half a vote gave 5% of the edges, and took 41% of the bytes. We kept the recall.

**Open: on real machines a load gets dearer with each epoch.** At `5cf9bd55` the third epoch took 330 µs of a core for a mention, and the eighth 600. `SelectCandidatesStage` then sent 1,075 bytes for each, against 215 at first.
One guess comes from the review, which had such a cost. An old entity gets a few weak candidates from each epoch, and scores them all, since they are the best of that epoch. A least vote for an entity that does not itself probe is untried.

## CPU

See [the table beside the refit's](a-cheaper-refit.md#in-all). The aim of 1.7 times the CPU of `resolve` (R) is still missed.
On 3 million mentions (seed 7102, one run each) R was 60 µs, and the service and the client took 109 to 118 µs, or 1.8 to 2.0 R.
