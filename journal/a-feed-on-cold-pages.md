# A feed on cold pages, and the waits around a day

**The problem.** On real one-core nodes with 3 million mentions each, a feed of 40 mentions a second for each node was found after 24 to 30 s at the p99. Its epochs took 5 to 14 s, in which tasks computed for under a tenth of the time. On one machine the same feed is found after 0.5 s.

## Where the time went

From the logs of ten such nodes, before these changes:

| cause | evidence | change |
| --- | --- | --- |
| Cold pages | Tasks took 6 to 10 times their CPU. A mention makes about 25 reads, one after another, and those kernels drop any page that was untouched for a minute | A node's tasks run side by side, if they are *light* |
| Shards moved in each epoch | Nodes ran 2 to 7 shards. A shard that moves is cold, so its new node seems slow in turn | Light stages do not count towards a node's speed |
| Loans | A stage took 651 ms although its slowest node needed 370. The borrower has even less of the shard in memory | Light tasks are not lent |
| The probes that days had put off | The first three epochs took 9 to 13 s. Each took up one old probe for each new mention, at ten times its cost | The epoch of the queued expansions takes up all. Others take one for eight mentions |
| Indexes were read again | A worker closed its files after 30 s without a task | One that is read in place stays open for 15 minutes, or until it is deleted |
| **The benchmark** | Each client asked for the newest snapshot every 20 ms. On 32 nodes that is 1,600 confirmed reads a second, five times the queries | A request can wait for the next epoch, with `after` |

The last row is a gain of the measurement, and of `ingest --wait` and `?wait=true`, which polled too. A gateway learns of the epoch without polling much, since it is told to load the new files just before. That is now one call for each node, and was one for each of its shards.

**A light pass** has under 1,000 mentions a shard. Its tasks get a sixth of the usual memory, so that six fit. If one needs more, the pass is run again as an ordinary one, with the same result.

| not built | why |
| --- | --- |
| Overlapping any task with little mail | A scan or a large entity needs no mail to fill the heap |
| `POSIX_FADV_RANDOM` for small epochs | We had blamed the read-ahead of 2.5 MB. Sparse reads of cold files fetched 10 to 16 KB each with it, and 6 to 8 without, in the same time |
| Beginning the next epoch while this one is written | Promise 5 needs its cut to follow the publish. A tentative first stage would then need a second one, and save no barrier |
| One file for a shard's three families | The record has more copies than derived tables may have, and is kept for longer |

## What it gains

Ten real nodes ran the same feed again, once, with light tasks and the waiting requests, and with other work of this release. The changes were not timed one by one.

| | before | after |
| --- | --- | --- |
| a steady epoch, s | 4.6 to 6.5 | **1.3 to 1.5** |
| from one publish to the next epoch, s | 0.2 to 0.5 | 0.05 to 0.15 |
| acknowledged to found, p50, s | 12 | **2.6** |
| p99, which the first epochs decide, s | 24 | 14.5 |

That build still had the old probes in its first two epochs, which took 6 and 8 s, and still closed its files. **Those two changes were not timed.** Nor do we know why the second of those epochs took 2.9 s to store its files.

## The floor

A steady epoch there has about 17 stages of 60 ms, and 0.3 s for the slowest node to store its files. Then 0.3 s pass until the next begins, in about 30 calls to ZooKeeper, one after another, of which none takes over a tenth.
A mention waits for up to two epochs. **So this protocol gives a p99 of about 3.2 s on ten such nodes, and more on many,** where the aim is 3. Every one of its barriers carries mail that the next stage needs.

## A day

**A late client** cost a second epoch of 20 to 35 s for 3% of the mentions. It was always the benchmark's first, which alone measures the search's loss at the end of a run, and so begins the next run late. The clients now wait for each other.
For a client that really is late, that second epoch is a light one, with an eighth of the probes. We did not time it.

| not built | by calculation from the real nodes' tables |
| --- | --- |
| Reading the log from the first request on | The cores are idle for 30% of the 4.4 s of sending, so it gains at most 2 s. A further stage costs 0.8, and the time in which a late request is still taken in would halve |
| Beginning again for a request that comes while mentions are summarized | That repeats 10 s for all mentions, about what the second epoch should now cost |
| [The second lane](plans.md#a-second-lane-designed-not-built) | The rounds last 19 s, and leave a mean core idle for about 8. The correction would take 3 of those, and three barriers |
| Writing the mentions' text beside the rounds | It is a fifth of the last stage, or 2 s. A successor would have to repeat all stages from there |

## A load

Ten real nodes took 175 s before the first cut, and `coref bench` now says how much of that is making up the mentions. The rest is the client: about 10 µs a mention on a fast core, half of it for the survey and a quarter for parsing, with no part that stands out. It cannot overlap with epochs, since the first names may be in the last line.
The first epoch then has 27 s in which only the distributor works, on the surveys and the model. That is 3% of the load, and is left.
