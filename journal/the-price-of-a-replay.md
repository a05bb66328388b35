# The price of a replay

**The problem.** On [500 nodes](where-the-time-goes.md#the-day-with-faults), all nodes waited for replays during 71 s of a day with faults, and 10 s of a calm one. A slow node left once it had cost a mean shard's work so far, and its shards went to the holders with the fewest.

## The oracle

`ReplayOracleTest` runs the real distributor and workers in simulated time: a day of 23 stages with that run's times, on 8 to 32 uneven nodes. `UnevenDay` finds the best day in hindsight, over all choices of whom to drop when, and of who takes each shard. It pays nothing for noticing a fault, so no policy reaches it.

Seconds beyond that best, in a day of about 53: the mean and the worst of 200 days, on seeds that chose no constant (9000 on). Both columns replay in the new way.

| | the best loses | before | now |
| --- | --- | --- | --- |
| two nodes lose 2 to 4 s once | 3.6 | 1.3; 22 | 1.3; 18 |
| two get a fifth to a third of a core for a stage or two | 10.2 | 8.2; 43 | 7.8; 27 |
| one turns 3 to 100 times slower for good | 8.9 | 12.0; 57 | 5.5; 19 |
| it and a partner do | 18.7 | 32.4; 699 | 12.1; 44 |
| one does, and its partner is lost | 19.0 | 23.1; 1,065 | 9.1; 39 |

**Slowness that passes costs what it did.** Nothing tells it from the lasting kind in time, so a calm day gains little.

## The rule

`StragglerPolicy` has all of it. The rows' leaders used to decide during a stage, by one figure for all nodes. They now only report.

- **Who takes a shard:** the holder that would end its replays and the rest of the pass soonest, at its pace in the last stages. A node that was left out joins only if the others are slower still.
- **The price** is the busiest taker's replay, and what its further shards add to the rest of the pass.
- **What is left** comes from the base snapshot's report, by the stage's name (`PassProfile`). So a successor knows it too. A node that has cost three replays leaves as if most of the pass were left.
- **A node leaves** if its delay, carried on at the same rate, exceeds the price. It first has to cost a quarter of the replay, or all of it while it has been slow for under 5 s.
- **A taker that turns out to be starved** leaves too, after 5 s and the price of its own replay. That took the worst day of the last row from 708 s to 31 on the seeds below.

## How long to wait

Mean seconds beyond the best on 100 other days, by the share of its replay that a node first has to cost.

| | 1 | 0.5 | 0.25 | 0 | 0.25, after 5 s |
| --- | --- | --- | --- | --- | --- |
| single stalls | | | 3.6 | | 1.1 |
| a stage or two | 8.0 | 8.0 | 8.8 | 9.4 | 8.8 |
| one slow | 12.8 | 7.9 | 5.2 | 2.4 | 5.5 |
| two slow | 25.9 | 17.1 | 11.9 | 6.5 | 12.6 |

Pricing alone, in the first column, gains little: the old rule had 8.9, 14.0 and 26.8 there. The gain comes from leaving early, which is safe only once the price is known. We added single stalls last, and they showed that a quarter alone would have made calm days worse than before.

## The replay itself

**A wrong guess.** Nodes were 85% idle in a replay, with one barrier for each stage, so we took the barriers for the cost. Now only the takers meet at those. All others resend their mail in a lane of their own, up to eight stages ahead (`StageOrders`).

Simulated seconds for 22 stages on 500 nodes whose barrier takes 0.16 s, three seeds each. A shard's tasks take 4.8 s of them.

| what is lost | before | now |
| --- | --- | --- |
| a worker | 5.7, 5.7, 5.8 | 5.4, 5.6, 5.4 |
| the distributor's process | 2.5, 2.8, 2.8 | 1.1, 1.0, 1.1 |
| the distributor's node | 5.6, 5.8, 5.5 | 5.2, 5.1, 5.1 |

With tasks twice as long, or on 32 nodes, the loss of a worker gains nothing. Nor does `bench/grid 150 3`, whose workers share four cores: 288, 324 and 720 ms before, and 369, 521 and 389 now.
The others had always sent their mail while the taker computed. **So a replay is one shard's work so far, on one core,** and is now within 0.8 s of that. Only copying each stage's writes to a second holder would shorten it, at a cost to every calm day.

## What is left

- Nothing here ran with faults on real machines. Six calm days on 12 of them dropped no node.
- A new view in the middle of a stage has all nodes send that stage's mail again.
- A slow node that was left out still takes copies of new segments, which cost the day on 500 nodes up to 7 s.
- A slow node keeps a shard whose two other holders are lost.
