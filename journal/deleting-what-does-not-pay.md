# Deleting lending, and the cluster's cache of replies

**The problem.** Both were built on simulations and on counts, and neither had been timed with and without on real machines. Together they were 1,800 lines with their tests, in the two most delicate places: a task's result, and a query's path. We kept each only if it gained 5%.

**The method.** 32 real nodes held 64 million mentions, and a day had 1.92 million. Five had two cores, and their tasks took 0.73 to 1.41 times the median one's CPU. The build was `c8126c1ce`, with a patch that switched a mechanism off while a file existed. So the same warm processes took turns, in the order on, off, on, on, off, off.

## Lending

An idle holder of a shard [ran a slow node's tasks](lending-a-running-task.md).

| days, s | with | without |
| --- | --- | --- |
| as the machines were | 29.3, 30.3, 28.6, 32.0, 30.3 | 33.9, 27.9, 28.8, 29.5, 30.2 |
| their mean | 30.1 | 30.1 |
| a busy loop on three nodes, which halves their speed | 50.5, 48.3, 53.9 | 49.3, 46.8, 39.9 |

Even machines lend almost nothing, so the first row proves little. We made the second because the slowest of 500 machines takes 1.8 times the median one's CPU. It gained nothing there either: a node that is slow for long gets fewer shards or leaves the pass, and the busiest stages cost as much to lend as to run. The day of 53.9 s took three epochs for two; without it the verdict stands.

**What we do not know.** A load on 500 nodes lent 5 to 13% of its long stages' tasks. We did not time a load, or hundreds of nodes, without it.

## The cache of replies

A reply that took many reads was [also cached at one node for each URL](cheaper-queries.md#opening-an-entity-and-one-cache-for-the-cluster). We asked 500 questions a second of the analysts' mix, at all 32 gateways, beside a feed of 200 mentions a second. That is its best case: every few seconds an epoch empties each gateway's own cache.

| 40 s each, ms | with | without |
| --- | --- | --- |
| all queries, p50 | 12.9, 12.6 | 13.7, 12.7, 12.8 |
| their p99 | 157, 158 | 167, 149, 159 |
| the commonest name, p50 | 13.0, 11.8 | 11.8, 11.1, 11.6 |
| the largest entity, p50 | 19.2, 25.6 | 22.8, 22.4, 22.2 |

The first run without it was the first of all, on cold gateways. Few URLs recur within one epoch, and each miss cost a call. Each gateway keeps its own cache.
