# Stragglers among resident workers

[A later entry](lending-a-running-task.md) lends tasks that have begun too.

**The problem.** On 24 nodes the cores spent 54% of a day at barriers. The aim is 30%.

## Who is late

The distributor now logs each node's tasks for every stage of 200 ms or more, with their wall time and their CPU time (`TaskTimes`). On six nodes of the ordinary corpus:

- **Shards are about equal.** In the long stages their CPU times mostly differ by a fifth.
- **Nodes are not.** Tasks got a third to two thirds of their core, and the same nodes were last for many days, by up to twice the others' time.
- **Writing segments is mostly waiting:** 350 ms a shard for about 80 ms of CPU, one shard after the other. We left that alone.

## Two remedies

**Fewer shards for slower nodes** (`NodeSpeeds`). A node's cost is its median task against the cluster's, over about the last day, and `TaskAssigner` balances with it at the start of each pass.
The median keeps a heavy shard from counting against its node. With four shards a node, nothing moves until one node is about 1.3 times slower than another.

**Lending** (`Lender`, `Borrower`). A node that has finished asks the runners of the other shards that it holds for a task that has not begun. It gets that shard's writes and mail, and returns the result,
which the runner stores as its own. So views and recovery know nothing of loans. If the borrower fails or is late, the runner does the task itself and blames nobody.
A task is lent only if it should end clearly sooner, counting 20 ns for each byte, and only up to 16 MB. A node begins with the shard that has the most mail, so that a heavy shard has its node to itself.

We had [both](slow-nodes.md) [before](taking-over-shards.md), in the scheduler that Spark replaced.

## Measured

One cluster of six nodes, each pinned to one core of a 32-core AMD EPYC VM at a load of 120 to 150, so that two of the nodes were up to twice as slow by themselves. Days of 48,000 on 1.1 to 2.3 million mentions, with no queries.
A throwaway build changed between the designs from day to day, in turn. Some days also merged segments, so **the share at barriers compares better than the seconds.** In the right half, one worker was also stopped for 10 ms of every 20.

| three days each | at barriers, % | stages, s | with that worker: at barriers, % | stages, s |
| --- | --- | --- | --- | --- |
| neither | 26, 41, 42 | 4.6, 6.5, 7.0 | 46, 49, 49 | 7.5, 11.0, 19.8 |
| fewer shards | 26, 22, and 36 in a refit | 5.5, 4.8 | 31, 28, 26 | 6.2, 7.1, 12.8 |
| lending | 34, 31, 36 | 7.1, 5.6, 5.7 | 40, 35, 28 | 7.7, 7.5, 5.8 |
| both | 29, 23, 34 | 5.7, 6.6, 8.5 | 27, 33, 26 | 6.3, 6.0, 10.1 |

**Fewer shards give most of the gain.** Lending alone gives about half of it, with 9 to 29 loans a day. **On top of fewer shards we could measure no gain from it,** and no clear loss.
We kept it for what the speeds cannot foresee: on the day on which the worker turned slow, with both, 26 tasks were lent and the barriers took 35%. That is one day, with none to set against it.

One run of [the benchmark with queries](warm-workers.md#how-we-measured), with both remedies and `--profile skewed --seed 5104`, passed its checks. It made 109 loans, and had 28% at barriers. But six nodes had 26 and 28% in two runs on the ordinary corpus before either remedy, so that shows no gain.

The long-lived cluster's last snapshot passed `verify`. The seeded simulation makes about 2,600 loans in 400 histories with faults, and each gives the rows and counters of one process.

## Not done

- **No task is divided.** The groups of one task read and write the same shard, so a split by the runtime would change the result. It has to be done in the stages, as [for a hot name](skew.md). A stage still takes as long as its heaviest task.
- Neither remedy was timed on 24 nodes, or on a real network. The 20 ns a byte is a guess.
- At 25,000 new mentions a shard, we estimate that a shard's writes pass 16 MB in the later stages. Those would then lend nothing.

On 24 nodes this work was timed only [together with all other changes](../docs/results.md#24-nodes-on-one-machine). The share at barriers there fell from 54% with the prototype to 29%.
