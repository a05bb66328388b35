# Warm workers, the first day, and queries first

*The compiler now gives way further after a large pass: see [a day on a cluster](a-day-on-a-cluster.md#compiling-while-the-node-waits).*

**The problem.** On 24 nodes with resident workers, the first day after a load cost twice the CPU of the second, and queries had a p99 of 54 ms where Spark's had 40.
And every stage waits for the slowest node, so one restarted worker slowed the whole next day.

## How we measured

Six nodes, each pinned to one core of a 32-core AMD EPYC VM that other work kept at a load of 40 to 210. **Compare CPU seconds: wall times and latencies there are noisy.**
A script read each thread's CPU time three times a second. We ran each commit twice, and not three times; the second round was in reverse order. The commits also differ by unrelated work, and only the first run's snapshot was verified.

    coref bench --nodes 6 --first-cpu 4 --mentions 600000 --day-mentions 120000 --days 3 --queries 60 --warm-up 3 --seed 5101 --set idle-search=off --set engine=resident    # and 5102

## The first day

We had guessed at cold code in the attaching path, and at merges left over from the load. **Neither is the cause:** the tasks cost nearly the same on each day.

| CPU seconds of all nodes, seed 5101, before | day 1 | day 2 | day 3 |
| --- | --- | --- | --- |
| the workers' tasks | 19.7 | 18.1 | 17.3 |
| the workers' optimizing compilers | 16.2 | 9.1 | 4.4 |
| the servers' event loops | 15.4 | 18.7 | 6.8 |
| the servers' optimizing compilers | 11.0 | 8.4 | 2.1 |
| the voters' four busiest threads | 11.2 | 17.0 | 8.4 |

Each server warms itself up with 3,000 queries once a snapshot has 100,000 mentions, which is just when a load ends. So 18,000 of them fell into the first days, beside the analysts' 3,700, and each also cost the voters.
They now pause while an epoch has 10,000 mentions or more.

| | CPU seconds of days 1, 2, 3: seed 5101 | seed 5102 | queries, p99 in ms |
| --- | --- | --- | --- |
| before | 108, 111, 61 | 170, 112, 50 | 59, 135 |
| the servers' warm-up pauses | 74, 68, 56 | 98, 69, 68 | 58, 68 |
| and the workers' priorities | 82, 68, 61 | 82, 78, 80 | 44, 57 |

The first day cost 1.8 and 3.4 times the third, and now 1.0 to 1.4 times. The run with 170 was on the busiest machine, and took more epochs. The queries are put off and not saved: they run when the service is next quiet.
What is left is the compilers, mostly the workers'. We did not try to move that into the load, since the tasks gain little from it.

## Queries first

A worker lowered its priority only two minutes after its start, which in this benchmark is during or after the first day. Now (`WorkerPriority`):

| thread | niceness | slice | why |
| --- | --- | --- | --- |
| tasks | 5, from the first | 10 ms | a query that wakes takes the core at once |
| the optimizing compiler | 5, and 10 after 25 s of the JVM's CPU | 10 ms | a warm worker should compile while it waits at a barrier |
| the event loop, the collector and all others | 0 | 5 ms | after queries, before tasks. A starved collector would stop the answers to pings, and get the node dropped |

Together they took the p99 from 58 to 44 ms, and from 68 to 57. We did not time the three apart. A later run on the skewed corpus, with lending, had 86 ms. **The aim of 30 ms is not shown:** on this machine the p50 alone was 12 to 16 ms, and the servers were cold.

## A restarted worker

A worker that starts beside a corpus of 100,000 mentions or more resolves 50,000 made-up ones in six batches, with the service's own loop on a folder of its own, and then connects to up to 64 peers. That took 19 s.
Its heartbeats say that it is cold, and its shards' other holders run them meanwhile. If most workers are cold, all take their shares, and the first real task ends a warm-up. So a cold start waits for nothing.

One cluster as above, days of 60,000 without queries, no lending and equal shares; one day each.

| | that node's tasks, CPU s | the other nodes' | the day's stages, s | at barriers |
| --- | --- | --- | --- | --- |
| no restart | | 1.4-1.6 | 7.8 | 39% |
| after a restart without the warm-up | 5.1 | 1.6-1.7 | 12.8 | 58% |
| during the warm-up | 0 | 1.6-2.2 | 6.1 | 26% |
| after the warm-up | 2.9 | 1.5-1.8 | 8.5 | 43% |

**It removes about three fifths of the excess, and not all.** We suspect the clients of BookKeeper, which it does not use, and code that real mentions make the JVM compile again. [Lending](stragglers.md) covers some of the rest.

Not built: a warm-up on a sample of real mentions, which would put text that may be erased into one more folder; and a znode for each cold worker, which we wrote and replaced by one bit in the heartbeat before it was committed.

On 24 nodes this work was timed only [together with all other changes](../docs/results.md#24-nodes-on-one-machine). The share at barriers there fell from 54% with the prototype to 29%.

## The servers' warm-up slowed a feed

On ten real nodes, a feed's epochs took 4 to 5 s for exactly a minute after the last day, and 1.3 s from then on. In that minute each server had 30% of its core, and its packets about as much. It was this warm-up: it had waited through the load and three days, and took a feed for quiet.
We had first taken the same load after a base for the benchmark's own queries. It may also be why queries were slower during a feed.

It now asks once a second while any mention waits, and not every 20 ms. To stop altogether would leave a restarted server cold under a feed that never ends. The change was not timed on real nodes.
