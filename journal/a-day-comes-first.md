# A day comes first

**The problem.** On real nodes a day took 374 s during a purge, against 72, and 343 s while 13 new nodes took their shards (the testers' report on routine operations).

## Purges and refits

The testers' report on speed named two causes. A step ran before each epoch, whatever waited, and holds a core for about a minute. And a day took a slice of the refit, which costs most of a day.
We found a third by reading: `coref ingest --wait` waits for a settled snapshot, and none was called so until a purge's refit had taken all its slices. That refit moves no mention, so it no longer counts.

**The rule** is in `DayPrecedence`. No step or slice begins while a day waits, or in the four epochs that may take its late requests and settle it. One that is under way is abandoned once a day's worth has arrived.
A day still keeps the slices that were rescored up to date.

| bound | why |
| --- | --- |
| Upkeep that has stood still for ten minutes takes one step undisturbed | Days may never end, and a requested purge has to |
| From five eighths of the erasure deadline on, by either clock, a purge yields to nothing | It begins at half, and the rest is for failures |

An abandoned step may have stored erased bytes under the next epoch's number. That epoch is built without a step, as after a failure, so it is older than any whose blobs the purge keeps.

| not built | |
| --- | --- |
| Steps that are short enough not to matter | Each scans all mentions to refill the sketches, however few shards it takes |
| Keeping what an abandoned step has written | It was made from the snapshot before the day |
| Postponing a split | Its step only divides a manifest. Its cost is the moves |
| Giving way to full cuts too | A load's never end, and it would write both generations for longer |

## Moves of shards

A new node's store and its shard server both fetched its files, at full speed. Now the server is asked to load a shard only once the store has its files, unless a holder is down.
While a large epoch runs, the store fetches the files that have three copies elsewhere for a fifth of the time (`MoveThrottle`). So no timer is needed, and no repair waits.

**We had guessed that each file was sent twice. It was not:** either process links what the other has already. The new nodes wrote 1,730 MB before, and 1,670 after.

## Measured

    coref generate --mentions 1500000 --days 8 --seed 8811 --out corpus
    bench/day-during-upkeep corpus purge
    bench/day-during-upkeep corpus growth

All nodes shared four cores of a VM with a load of 60 to 100. The columns are `c8126c1ce` and `5929a4dc8`, which has other changes too, so compare each with its own usual day. The purges ran twice in turn, and the growth once.

| seconds, with a client's start | before | after |
| --- | --- | --- |
| a usual day | 10.3 to 13.7 | 8.5 to 11.2 |
| while the purge rescores | 30.8, 31.1 | 10.2, 8.6 |
| while it rewrites | 70.3, 18.3 | 8.1, 8.2 |
| while it copies | 7.4, 11.1 | 7.6, 6.9 |
| the erasure and the purge, with those days | 188, 204 | 286, 206 |
| while four more nodes start and take their shards | 41.3 | 30.0 |
| on the eight nodes afterwards | 23.5 | 23.2 |
| until the last shard had moved | 35 | **59** |

The last rows say little: the new nodes' JVMs started on the same four cores. And the report's 343 s came when [the disks were full](days-in-a-row.md), which may have been most of it.

**What it costs.** A purge loses up to one step for each day, and waits for the day. The machine's load varied too much to tell what that adds up to. A feed still waits for each step.
