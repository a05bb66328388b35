# Idle work yields

**The problem.** The idle search is on by default, but every large run had it off, for fear that it delays a day or a feed. Reading and measuring found four ways in which work that nobody waits for did so.

| | before | now |
| --- | --- | --- |
| A slice or the queued expansions were writing their files | They finished, with up to 24 MiB of merges for each family and shard. Only idle merges yielded there | All three are `IdleWork`, and yield in any stage. Blobs are discarded only if a stage that stores them had begun |
| A task was between two rows, as when it sorts or sends messages | It ran on, and the next attempt waited for it | `Exchange` looks for the interrupt with each message |
| The expansions left an unsettled snapshot | An ordinary epoch followed, which does not yield. It took 6.4 s on ten real nodes | Their epoch searches to the end |
| A feed never paused | A twentieth of its time went to slices, each of which reads all entities. So the slice was its p99 | See below |

The expansions' epoch also counted as time in which the log was not watched. So a day that began just as it was published could be cut at its first requests. It no longer does.

## Measured

Three local nodes held 2.7 million mentions, on a machine with a load of 35 on 32 cores. One mention was sent during a stage of a slice, once each.

| the stage | from acknowledged to found, s |
| --- | --- |
| scanning the entities | 0.70, 0.52 |
| scoring the blocks | 0.36 |
| selecting candidates | 0.30 |
| none | 0.22 |

The last stage was too short to hit there, so only `IdleSearchSchedulerTest` covers it. A slice spilled 310 MB on a node of 1,290, and freed them when it ended. Six published slices added 4 MB.

## Smaller slices

We first left the size of a slice alone. On ten real nodes it then yielded at once to a day, which took no longer than the next two. But in the 46 s of its first stage, two workers fell silent and five lost their ZooKeeper sessions. Clients were starting on the same cores.
That stage sent 300 MB from each node, twice as much as any of a load and five times a day's. We take the pauses for collections of a heap that was growing to its limit, and **have not confirmed that.** Slices are now a quarter of the size.

| a node of 900,000 mentions | slices | the first stage sends, MB | CPU s of the first two stages: a slice; a pass |
| --- | --- | --- | --- |
| before | 2 | 302 | 11.5 to 16; 23 to 32 |
| now | 8 | 77 | 5.6 to 5.9; 46 |

So a pass takes up to twice as long, since each slice reads all entities. Less is lost when one is abandoned, and less passes through the page cache.

## Under a feed

| option | |
| --- | --- |
| No slice unless the feed pauses | A service with a steady feed would never gain the .01 of recall. That was a bug once |
| Slices so small that nobody notices | Each reads all entities, which takes seconds on a full node |
| A slice in steps between the epochs, on an older snapshot | It delays nobody. But the workers would keep two attempts, and the findings would have to pass from one to the other. Not built |
| **A share of the time that is enforced** | Chosen |

A slice may take 1/200 of the time since the last one, and at least a second. It is abandoned when that is up, and the next waits until it can have twice as long. None begins with less than 2 µs for each mention on a core.
So up to one mention in 200 still waits, for up to a slice. **The price is a slow search:** by calculation, a pass over 3 million mentions a core takes several days of an unbroken feed, where it took hours.
