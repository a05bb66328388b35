# A day under one node's fault

**Partly overtaken:** a successor now [continues the epoch](continuing-an-attempt.md), a slow node leaves [by another rule](the-price-of-a-replay.md), and the script's days are longer.

**The aim.** Any one node that is killed, paused or ten times slower delays a day by at most 15 s, the distributor's included.
The checker had found an epoch 99 s late when the distributor's node ran for 50 ms of every 500. It answered every ping in time, so it kept its post, and each stage took half a second or more.

## How we measured

    bench/day-under-faults ./coref PORT SEED [FAULT...]

Five nodes on four cores of a 32-core AMD EPYC VM at a load of 100 to 170, with 300,000 mentions and days of 20,000. A day without a fault took 3.3 to 3.9 s. Each figure is one day, in seconds; the seeds were 7201 to 7204.

| the node | killed | paused | slow, before | with resignations | and the worker's word |
| --- | --- | --- | --- | --- | --- |
| an ordinary one | 4.1 | 10.7 | 7.7 | 7.2 | 7.2 |
| the distributor's | 9.5 | 12.1 | 14.2 | 17.3, 18.4, 14.9, 14.3 | 11.8, 16.7 |
| ZooKeeper's leader's | 4.2 | 11.3 | not run | 17.3, 12.2 | 11.2 |
| the one that has both posts | not run | not run | not run | 21.4, 15.3 | 14.8 |

So the largest delay is now 13 s. **These days are short.** A new distributor begins the epoch again, so a fault late in an epoch of two minutes costs two minutes.

## What we changed

**A process measures its own stalls,** by how late a sleeping thread wakes (`StallMeter`). A busy core wakes a sleeper nearly on time, so an overloaded machine does not count. Nor do garbage collections, or one long pause.
On paper we rejected letting the next in line judge by the times of its pings. It knows neither how much work the epoch has done, nor whether an earlier distributor has already given it up.

**The distributor resigns** once its stalls exceed both 3 s and the work of the epoch under way. It first builds one epoch, so epochs keep coming if all nodes stall. **ZooKeeper's leader resigns** after 3 s of stalls, at most every two minutes.
**For the day that was struck this gained nothing,** and may cost 2 s: the successor took another 4 to 6 s to find that the same node's worker was slow. The gain is that no later epoch waits for that node.

**So the worker says that it stalls,** in the bit of its heartbeat that meant "still warming up". A new epoch then gives it no shards, and one under way charges it with each stage's delay.
Before, only a task's own time counted, and most stalls fall between short tasks: one such node stayed until stage 23. The successor's epoch now took 4.5, 5.1 and 6.1 s, against 5.3 to 10.6 before.

**A node that has run its tasks is no longer taken for starved** while it waits for a slow one to accept its mail. That is shown in simulation only.

## The cases

One run each, with all of these changes.

| | |
| --- | --- |
| `overloaded-machine` | Holds. No watchdog fired, and the longest epoch took 176 s |
| A rolling restart of four nodes under a feed | 62 epochs in its 109 s. The longest wait was 16 s |

## What is left

- A task that reads the ingest log from the slow node's bookie looks starved too. Once a sound node was left out for that.
- The slow or paused node still gets copies of new segments, which costs 1 to 4 s of each day.
- Stalls of under 200 ms, as a tight CPU quota makes them, are not counted.
