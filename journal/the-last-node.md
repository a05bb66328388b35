# The last node of 160

**The problem.** On [160 real nodes](where-the-time-goes.md#160-nodes) half of the nodes finished a day's stages in 60 s, 90% in 74, and the last in 106. We went through each node's trace and the distributor's log of the load and three days.
The figures below are sums over the stages of over half a second: 1,301 s in the load from its third epoch on, where the median node needed 771, and 267 s in the three days, against 138.

## Who was last

| the last node was | the load, s | three days, s | |
| --- | --- | --- | --- |
| waiting for a task that it had lent | 13 to 74 | 10 to 29, with the idle search | in 52 of the 102 stages that lent. The lower figure has it run that task at its own pace, and the higher has the loan take no time |
| one of eleven that were slow again and again | 50 | 7 | seven of them were left out, forgotten after a pass or a few, and as slow as before in the next. The replays of those that were dropped come on top |
| one of seven that were always a little slow | 24 | 9 | most had three shards, and still a full share of relaying and of copies |
| suddenly slow, for one day | | 25 | the node that was last in 11 stages had been a usual one the day before, and had two shards the day after |
| running the hot name's shard | about 20 | | its tasks in the query index take five times the CPU |

The second and third row say how much sooner the stages would have ended without those nodes, so they are upper bounds. **Most of the tail has no such cause:** the fifth node from the end still took 1,077 s and 207. Hosts take 10 to 40% of a core in bursts, from other nodes in each stage.

**A wrong guess.** We thought that the assignment left too many shards with slow nodes. It already went by wall time, and the nodes that had long been slow had two or three. Trusting the speeds more gains 2% for the fourth node from the end. What cost time was forgetting them.
We also took two nodes that were often last for the relays of two rows. They were not, and the traces show at most a quarter more mail for those that were.

## What changed

- **A lender never waits.** With no other task left it runs the one that it has lent, and the first result counts. That replaces the loan's timeout, of over four times the expected time. One lender had been idle for 6.9 s of a stage of 22.8.
- **The slowest nodes are leaves.** The grid is a full rectangle, and the 6% or more of the nodes that are left over pass nothing on. They are the slowest, and a quick node leads each row. By calculation, on 500 nodes a relay passes on 1.12 times a node's mail, where the row above a short last row had 1.6. A leaf moves half as many bytes of mail as before. The price is 6% more for all others.
- **A slow node stays out for longer.** Above 24 nodes, one that is 2.5 times slower gets no shards: for about 90 long stages at three times, and 490 at eight. Being dropped multiplies its figure by 2.6, which costs a usual node 20 stages. We first took 3, and one false alarm then kept a sound node out for seven passes, while its partners ran its shards. It is now listed as `slow`.
- **It stands by.** If its partner is lost or starves, it runs that shard. Before, another node fetched the shard's files, and a starved partner could not be dropped at all.
- **A burst counts.** A node was judged by its median task, which hid what its other work took: one had tasks of 2,854, 430 and 244 ms, with 150 of CPU each. It is now judged by the share of its core that all its tasks got.
- **A successor knows the speeds,** since each worker keeps its own figure. After the distributor's death, the slowest node had been given five shards.
- **A starved node leaves a small stage within seconds.** One that was slowed tenfold held a stage up for 36 s. Its row's leader asked only once, and compared its CPU time with that of the others' tasks, which was next to none. The leader now asks again, and takes a node that is far behind to need as long again as it is late. In simulation that stage takes under 4 s, against 40.

## Replaying the speeds

We ran the assignment again on the real placement, with each node's real time for a shard in each stage. Seconds until the last node's tasks end, in the load and in the epochs after it:

| | a node's time follows its shards | it has a shard's worth of other work too |
| --- | --- | --- |
| all nodes alike | 5,482; 1,633 | 4,780; 1,459 |
| as it was: out from 2.25 times, forgotten in 80 stages | 1,853; 630 | 1,941; 627 |
| no node is left out, and the slowest keep one shard | 1,872; 611 | 2,213; 711 |
| only trusting the speeds fully, up to eight times | 1,527; 512 | 1,640; 509 |
| only forgetting in 320 stages | 1,333; 499 | 1,295; 539 |
| **both** | **1,321; 495** | **1,306; 491** |
| both, and out from 2 or from 3 times | 1,333; 495, or 1,376; 493 | 1,340; 484, or 1,316; 539 |
| knowing each pass's speeds beforehand | 1,228; 405 | 1,431; 446 |

**This ranks the rules, and overstates the gain.** The replay drops no node within a pass, and lends nothing anew, so it keeps the worst machine for whole passes. The real run had 1,256 and 453 s.
A later run on 64 nodes, which had no machine as bad, is a fairer test, and no constant was chosen on it. It had 824 and 447 s. The replay gives 837 and 465 for the old rule, 820 and 451 for the new one, and 765 and 379 with foresight.

## What does not pay

- **Lending `Blocking` and `SelectCandidates`.** A day's `SelectCandidates` task computes for 0.16 s and sends 10.7 MB, which costs as much to bring back. `Blocking` computes for 0.4 s, which pays for 25 MB, and reads the pass's writes to the largest tables. Both were refused by that price, and rightly.
- **Lending `WriteSegments`.** Its loan would be larger than its files, and its tasks all begin at once. It is no longer offered. Its "JVM" share is the threads that encode and merge segments.
- **Not waiting for a slow node's copies.** In the large runs of that stage the last node took 234 s, the median one 120, and the busiest was on its core for 213. So the tail is CPU. Only the other 9% is waiting, mostly by the partners of a node that was left out and still takes copies.
- **Random partners.** A node shares its shards with its neighbours by name, and those are often slow together: one node had to run seven shards. Shuffling the nodes changed the replays' days by -4 to +4%, and the load of 160 by +1 to +14%, over three seeds. Not built.
- **Moving a suddenly slow node's shards within a pass.** All nodes wait for the replay, which took 8 s in the middle of a day. The worst such node cost 11 s beyond the next one, and had cost 4 of those by then.

## The distributor at 500 nodes

With four shards a node, uneven speeds and the quick compiler, on a busy machine: beginning a pass takes 17 ms of CPU on 160 nodes, 55 on 500 and 125 on 1,000. Taking in a stage's times takes 0.6, 1.5 and 1.9 ms. Lending never reaches the distributor. [Its other work](a-thousand-workers.md#the-distributors-cost) goes with time.

## Measured on real machines

64 one-core nodes of 2.5 million mentions, with two hops forced, and days of 100,000 a node. Each build followed a restart, and the first day after it is left out. These are all the changes together.

| | a day's stages: half of the nodes, the last | the longest stages: the last against the median | the last node's idle time in those |
| --- | --- | --- | --- |
| before | 43, 72 s; 40, 68 s | 1.66 | 2.9 s |
| before, after another restart | 44, 115 s; 43, 73 s | 2.00 | 5.2 s |
| now | 44, 75 s; 38, 74 s | 1.62 | 0.5 s |

**The last node no longer waits for a borrower, but no gain of a whole day shows.** The last two days had 15% fewer mentions in the pass that we timed, but also merges on nearly full disks, and three or four nodes left out. So this is no clean comparison either way. The leaves, the standbys and the quicker drop were not timed by themselves.

## After a restart of all nodes

With a day waiting, the first stage took 85 s and the epoch 231, against about 75. Six of the slowest machines' workers were given up as silent, some of them more than once, and two lost their sessions with ZooKeeper. The old build did the same.
Those machines had next to no idle time in that minute: their server, store and client were starting too, and three workers got under 8 s of CPU. We did not find out why that silences an event loop for seconds. One guess is that the JVM waits at a safepoint for a thread of low priority. It is not mended. [Another entry](a-feed-on-160-nodes.md#a-day-that-waits-for-a-restart) has more.
