# A quicker takeover

**The problem.** On [500 nodes](where-the-time-goes.md#the-day-with-faults) a successor was elected after 8 s, and had continued 18 s later. We did not have that run's logs, so we read the code for what grows with the cluster, and ran seven local nodes with 1,024 shards, which have the timeouts of the largest.

| what grew | now |
| --- | --- |
| The next in line waited for six silent rounds, where a small cluster has three | The further rounds are for a busy node. One whose kernel accepts no connection on two ports gets three. A busy or paused one keeps its six |
| First heartbeats went in batches of 64, each of which waited up to 9 s for a silent worker | They go through a window of 64, while the term begins. Once most have answered, the rest get 2 s. One that is only late takes its shards back |
| The standby had read a manifest's outline once, and never its stacks. The successor read their pages one after another | It reads each snapshot that lasts 5 s, and its model. Not timed |
| The first view waited up to 25 s for new neighbours | It counts as a view in the middle of an attempt. Not timed |
| Each repeated stage was a barrier of all nodes | [Three are under way at once](the-price-of-a-replay.md#the-replay-itself) |

A successor also took the node that its predecessor had dropped as slow for a usual one without shards. So that node was first in line for a lost relay's seat, and for lost shards. It now only stands by.

## Measured

Seconds, one run each, on four cores of a busy machine. The distributor's node and one other are struck together.

| | killed: before | now | paused: before | now |
| --- | --- | --- | --- | --- |
| until the election | 7.5 | 3.7 | 7.5 | 7.4 |
| until it takes up the epoch | 0.9 | 0.5 | 9.5 | 2.2 |

The log now has the time of each step: `Began the term`, `new workers have answered`, and any view that takes over a second.

**A whole day shows no clear gain at this size.** Eight nodes shared four cores, with calm days of 11 s. One node ran for 20 ms of every 200, and the distributor's and another were killed in the middle. Three such days took 57, 29 and 23 s before, and 21, 41 and 27 s with these changes and the new price of a replay.
The victims differed. In the 41 s, the slow node was given two shards, one of them because its other holder was still warming up. That is mended since.

## Two servers of one shard

Eight local nodes with 200,000 mentions, under `bench/ladder/soak` at 60 queries a second. Each fault lasted 40 s, and struck two nodes that serve one shard.

| the two were | failed queries at sound nodes, of about 1,700 | the longest wait for an epoch, s |
| --- | --- | --- |
| killed | 0 | 10 |
| paused | 0 | 12 |
| paused, with the distributor | 2, the last after 9 s | 13 |
| killed, with the distributor and ZooKeeper's leader | 0 | 12 |
| paused, with both | 0 | 22, of which the feed's client spent 20 on the paused nodes |

Nine of those seconds were [a needless wait for the two servers](bugs/epochs/epoch-waits-for-two-lost-servers.md).

## What is left

- Nothing here ran on real machines. By these figures a successor on 500 nodes needs 6 to 8 s until its first order, and then the replay.
- If the next in line is lost too, the election waits for a session to end, and the successor is cold.
- A fit that is under way is lost, and a successor's stages then differ from there on.
