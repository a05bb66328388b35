# The cost of a stage

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). `bench/stage-overhead` is last in `5a30c39`.

Both designs below have been replaced by [one exchange](one-exchange.md).

**The problem.** An epoch should take about 5 s when it has little to do. We planned for 20 stages, and
real epochs had 25 to 45. So what a stage costs when it does nothing decides how fresh the answers are.

## Settings hardly matter

`bench/stage-overhead 4 16 20 large`: four executors, 16 shards, 20 epochs of 20 nearly empty stages. A 32-core Xeon
VM at 2.3 GHz, shared with other work, so read the CPU times. Milliseconds a stage, at `8d592c2`, one run each:

| | epochs 1-5: driver, an executor | epochs 16-20 |
| --- | --- | --- |
| Spark's defaults | 141, 140 | 37, 34 |
| only the quick compiler, for all code | 86, 81 | 41, 37 |
| only the quick compiler for Spark, Scala and Netty (compiler directives) | 125, 121 | 45, 41 |
| quick compiler, one shuffle file a task | 84, 75 | 42, 33 |
| the same, no compression and no checksums | 73, 64 | 43, 32 |

We expected one culprit, and had the early trial's trick for inlining task binaries ready. The profile is flat: Java
deserialization of Spark's own messages is a fifth, Netty a quarter, and nothing else stands out. A warm task costs
8 ms on its executor and 2.5 ms on the driver. We kept the last row's settings, and the optimizing compiler,
which the sampler needs. Kryo was not measured: Spark's own messages do not use it.

## On real nodes it was far worse

Eight VMs of one core and 4 GiB (AMD EPYC; their network is a tunnel that uses the same core), 32 shards,
a client on a ninth, 2,000 queries a second:
`coref bench --url ... --total-cores 8 --mentions 2000000`.

At `a0592b0` a day of 60,000 mentions took 29 s. `Place`, the cheapest stage, took 280 ms. Three causes:

1. An exchange between 32 shards has 1,024 blocks, each with a request of its own.
2. The day's first request began an epoch: 9 s for 1,135 mentions, while the other 58,865 waited.
3. Loading a base had the same flaw. Every epoch of 1.6 million was followed by one of 4,000 to 110,000,
   cut before the refused feeds had tried again.

## A task for each shard, or for each core

Fewer shards would mend the first, but with one shard a node, a lost node's work falls on one other. So shards
stay, and a *small* epoch bundles them into a task for each core: 64 blocks. No other node has the files of
a whole bundle, so such a task cannot be retried or speculated. The driver keeps the epoch's stages, and runs them
again without the node. That is affordable only while the epoch is short, so both designs stay, chosen by
the epoch's size. The limit was 2,500 mentions a shard at first. A cut in the last stage of an epoch of 1,875 cost 20 s,
which is all that we allow, so it is now 2,000.

For the other two, the loop waits until a burst has ended before it cuts the log (`Bursts`).

| | a task for each shard (`a0592b0`) | a task for each core (`d71ed04`) |
| --- | --- | --- |
| `bench/stage-overhead 4 16 20`, warm CPU of driver, executor (both on later code, with and without `large`) | 41, 37 ms | 25, 21 ms |
| `Place` in a day | 280 ms | 174 ms |
| epochs for a day | 2 | 1 |
| a day of 60,000 | 29.8, 28.2 s | 13.5, 13.1, 12.8 s |
| the base of 2 million | 140 s | 103 s |
| queries, p50 and p99 | 11.5, 159 ms | 8.3, 224 ms |

The columns also differ by a cheaper search (a third fewer stages, stored sums), less inlining in the executor's
JVM, and `nice` for the executor. We did not separate these. `nice` was meant to bring the p99 down, and it rose:
the days are shorter, so more of them falls on servers that are still warming up, but that is a guess.

## Where it stands

At `5b7fc8b`, on the same machines, a warm day of 60,000 takes 10 to 14 s, which is about 600 mentions a core-second and **far from
the 2,000 that we aim at**. The base loads at 2,300. With ingest paced at 1,200 a second, a mention is found after 14.0 s (p99).
Tasks fill about 40% of the cores in stages; queries take much of the rest, and so does waiting for the slowest node. Of a day's 15 s
(the mean of four, the first cold), 3.1 are `WriteSegments`, 2.6 `Score`, and 2.3 lie outside the epoch: the wait for the burst's end, loading, and the pointer's lease.

A day of 210,000 on a base of 7 million (`48ef59b`) is a large epoch, with a task for each shard. It took 55 to 69 s under 2,000 queries a
second; one such epoch took 22 s under 500. Its cheapest stage again cost over 400 ms. An exchange that gathers blocks by node, while
tasks stay by shard, is the next thing to build, and two hops will need it anyway. All runs are in
[real-nodes.csv](../bench/results/real-nodes.csv).

That exchange [was built](one-exchange.md), and replaced both designs. `bench/stage-overhead` has since lost its `large`, and takes the cores of a node.
