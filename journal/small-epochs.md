# What a small epoch costs

## The problem

On [500 nodes](the-full-size.md) a feed's mentions were found after 36 s. A mention waits for the epoch under way and then for its own, and those took 23 and 12 s.
We had guessed that 66 barriers were the cost. The epochs' reports say otherwise: a stage with nothing to do took 8 to 40 ms, and nodes without mail already got no order.

| the epoch of 840 mentions | stages | seconds |
| --- | --- | --- |
| the view, and reading the log | 1 | 1.3 |
| storing and attaching its own mentions | 5 | 1.8 |
| **the 252,719 probes that the last day had put off:** 43 million pairs, 4 GB of mail | 7 | 9.8 |
| five more rounds, since a small epoch searched to the end | 22 | 2.0 |
| two expansions of 65,518 mentions, which those merges had marked, and their four rounds | 24 | 4.1 |
| ids, the query index, writing | 7 | 3.0 |

`verify` shared the nodes then. The best guide to a quiet cluster is the load's last epoch: 7,288 new mentions, 25 stages and 5.2 s from cut to publish.
Of that, 0.6 s were the first stage, 0.6 the last, and 0.7 lay outside any stage. Its slowest tasks mostly had a tenth of their time on the CPU, or less.

## What changed

- **Old probes are taken up in proportion.** Beside a settled snapshot, a shard takes 8, and one more for each of its new mentions. All shards together take at least 2,048. So a day still takes all, and a feed spreads that day's over about a dozen epochs.
  Those are settled, as the day's snapshot was with the same probes left. Each searches as far for its own mentions as before, and its expansions take up no further old probes.
- **Few tasks read the log.** Each entry had gone to another task, which asked ZooKeeper twice and connected to a bookie. Now a task takes eight entries or 500 mentions, and the readers are always the first shards.
- **Tasks are assigned with far fewer searches.** `TaskAssigner` searched the whole cluster from every node that could not hand a shard on. No test had shown that, since it needs many nodes of uneven speed.
- **Less for each task.** A shard without mail gets none. A node no longer sorts all its tasks before each. A lone file is written without a new thread, and a stack's changes are found with a cheaper hash.

## What it gains

**The assignment, by itself.** CPU time for one pass, with four shards a node and made-up speeds that differ by a quarter, on three seeds. The busiest node's time was the same in each pair.

| nodes | before, ms | after |
| --- | --- | --- |
| 64 | 2, 3, 4 | 2, 2, 2 |
| 500 | 86, 60, 388 | 39, 34, 52 |
| 1,000 | **1,980, 807, 1,802** | 109, 101, 99 |

**The readers and the costs of a task, together.** `BASE=80000 PACE=200 SPELL=40 bench/small-epochs/run DIR 512 --set idle-search=off`, on seeds 931 to 933.
Three cold nodes shared four cores of a busy machine, and a build ran beside the first old run, so trust the CPU times most.

| | before | after |
| --- | --- | --- |
| epochs | 8, 11, 12 | 15, 15, 16 |
| the workers' CPU seconds for each | 8.0, 7.6, 6.8 | 4.7, 4.6, 4.4 |
| acknowledged to found, p50 in s | 10.6, 6.7, 6.0 | 4.8, 4.7, 4.4 |
| p99 | 14.8, 10.3, 9.3 | 7.1, 7.0, 7.0 |

We did not time those changes apart. On 256 shards the first stage took 370 ms in one epoch before, and 62 in a smaller one after. With 4,000 shards on those cores, beside 2,000 queries a second, an epoch still takes 24 to 31 s.
With so many shards on a node, four fifths of a warm epoch are the last stage: nine files for each shard, whose cost is mostly the kernel's.

**The share of old probes has only a test of its counts,** since no day that we ran here leaves over 2,048. On paper it cuts those 9.8 s to under one.

**Nothing here has been timed on real machines, and we expect the aims to be missed.** They are a p99 of 3 s on 64 nodes and 6 s on 1,000, and the p99 is two epochs. On 500 quiet nodes that should now be about 10 s.
Each of some 25 stages waits for the one node whose disk or collector is slow just then. With the idle search on, a twentieth of a feed's mentions also wait for a slice.

## What lost: yielding to the feed

A small epoch looked at the log after one round. If 50 mentions waited, it left its probes to the next epoch, whose first round runs anyway. That saves at least five stages, or 0.3 to 0.7 s in the epochs above.
It cost no accuracy: with 18,000 mentions fed to 200,000, F1 over the whole corpus was the same to four digits as when each batch was awaited, on two ordinary corpora and a skewed one.

But its snapshots said `settled` with work left on their own mentions, which a second reader caught. If they say otherwise, `ingest --wait` needs a thorough epoch every so often, and those then decide the p99.
So we removed it. The commit is "Let a small epoch yield to its feed, and take up old probes in proportion".

## Not built

| | why not |
| --- | --- |
| Leave expansions to the next epoch | New mentions reset their count, so an entity that comes together again would be expanded in every epoch of a feed |
| Run a day's probes once the service is idle | Entities would change after a settled snapshot, with no new evidence and the idle search off |
| Send workers only the changes of their stacks | With `bench/grid 500 4` and 120 entries a shard, a whole view takes 20 to 30 ms of the distributor's CPU, and 0.6 ms of a worker's |
| Begin the next epoch while this one is written | Promise 5 needs the cut to follow the publish |
| One file for a shard's three families | Old snapshots keep only the record's, so it is a change of the format |
