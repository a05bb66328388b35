# One exchange, from three nodes to a thousand

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). Light mail still takes two hops; the retries and the shuffle are Spark's again.

Since this was written, tasks have stopped being [Spark's](shifts.md), and mail is [filed by shard](taking-over-shards.md).

**The problem.** We had two ways to run an epoch ([the cost of a stage](the-cost-of-a-stage.md)), and each was bad at something.

| | a task for each shard | a task for each core |
| --- | --- | --- |
| blocks in an exchange | shards²: 1.4 million at 300 nodes | cores²: 90,000 |
| a lost node costs | its own shards' work | the whole epoch so far |
| a slow node | Spark speculates | nothing can |

The early trial had measured 2.2 to 3.7 s for an exchange from all to all on 300 nodes, and an epoch has twenty.

## Options

Only the last was built.

- **A task for each shard, with a node's blocks fetched in one request.** It keeps Spark's retries. But a task costs the
  driver about 1 ms, and there are four times as many. And every executor fetches the status of every task from the driver,
  which is a square again.
- **Each node pushes its mail to relays,** so that two hops need one job. Then a slow relay holds up every sender.
- **One long job an epoch, with our own sockets.** The trial's floor is 54 ms against Spark's 1,000 at 300 nodes. We would then own
  connections, logins, heartbeats and files. That is the next step if stages must get much cheaper.
- **A task for each core, whose shards can part company.** Chosen.

## The design

Spark still launches the tasks, watches the executors, and stores and serves the shuffle files. What it cannot do is split
a task: its lineage repeats whole ones, and no other node has the files of all four of a task's shards. So the driver keeps the lineage by
shard (`Lineage`), and one rule replaces Spark's retries, recomputation and speculation: *find the earliest step with shards whose
output cannot be had, and run those* (`StageRunner`). That is a departure from the starting design, and about 600 lines.

Once the driver knows where every output is, it can name a task's blocks in the task. Nobody asks for map statuses any more.
The job's code goes along too (`InlineBroadcasts`). A task had needed about seven round trips in a row before it could begin, and now needs the two
of Spark's fetch.

Blocks are addressed by where the shards were when the epoch began. A shard that has moved reads its old task's
blocks and drops three quarters of them. A block can hold the mail of a shard that has since run elsewhere too, so packets are
deduplicated. Both rest on stages being pure; a second run whose size differs fails the attempt.

Above 64 cores the tasks stand in a square grid, and a job of relays runs between two stages (`Routes`). The grid has nothing to do with
where bookies or copies are, so the exchange needs no cells. The 64 is an estimate and was not tuned.

At first all mail took the relays. On 128 real nodes (`b3025bc`), in an epoch of 26 million, that cost about 55 s of 160: `Offer` sent 130 MB from each node, twice, and its blocks
would have been of a megabyte anyway. Since `47b98e3` a shard with 64 KB for each task sends straight. Each shard decides for itself, since a shard that runs again
must take the same way: the relays that survive have or lack its mail already. The gain has not been measured at that size.

One thing still grows with the square: each
task carries the table from shards to tasks, two bytes a shard. That is 0.7 MB a job at 300 nodes, and 8 MB at 1,000.

## Measured

An idle 32-core AMD EPYC VM, eight pinned nodes, three runs each, median and range:
`coref bench --nodes 8 --first-cpu 8 --mentions 400000 --day-mentions 70000 --days 2 --no-verify --warm-up 5 --queries 1000`.
Days of this size had a task for each shard.

| | before (`b477bba`) | after (`d64fbab`) |
| --- | --- | --- |
| two days | 32.2 s (29.4-32.7) | 22.1 s (21.7-25.1) |
| the second, warmer day | 12.9 s (12.5-13.0) | 8.7 s (8.5-9.6) |
| CPU of the two days | 185 s (174-191) | 135 s (131-148) |
| `Place`, the cheapest stage | 325 ms (275-337) | 112 ms (105-118) |
| the cores' time in stages: tasks, exchange, barriers | 39%, not measured | 53%, 6%, 41% |

Against a task for each core the gain in CPU is small: `bench/stage-overhead 4 1 16 20` gives 24 ms on the driver and 17 on an executor, where it gave
25 and 21 (a shared Xeon VM, one run each).

With 128 tasks in two hops (`bench/stage-overhead 4 32 512 10`) the driver spent 1 ms a task, in a flat profile whose largest part, a
fifth, was Java's deserialization of status messages. Half of those only said that a task had begun, and are no longer sent.

## What we got wrong

- **A task holds the mail of all its shards.** The first version gave a core all of its shards at once. A cluster founded with shards to grow into
  can have fifty on a core, and a full backlog would have filled the heap in every attempt. We saw it in the code, not in a run. A large epoch now has
  at most six shards in a task (`Plan`).
- **Two full disks would have stopped the epochs,** if they shared a shard: each attempt forgave both and tried them again. We noticed while asking whether
  the random test could fail by chance. The last attempt now goes to a third node.
- The first failure of the purity check was the simulator's fault, which had reused task ids.
