# What a Spark stage costs, and light mail through the driver

**The problem.** [On stock Spark](stock-spark.md) a stage with almost nothing to do took 0.36 s on eight one-core VMs, against 0.06 s on our own scheduler, and 0.6 to 1 s on 128.
Fewer stages are one remedy. This entry is about the cost of each. **The gain is small: a sixth of a tiny epoch's CPU, and we expect little of it in a day.**

## Where it goes

Four local nodes of one core, 16 shards, on a shared 32-core VM at a load of 40 to 60; async-profiler, one run each, at `962b518`.

    coref bench --nodes 4 --cores 1 --shards 16 --mentions 200000 --day-mentions 400 --days 14 --queries 40 --no-verify

| the executors, in epochs of 400 mentions | share of their CPU |
| --- | --- |
| the JIT compilers, which were still warming up | 27% |
| RPC and its encryption | 14% |
| shuffle files: mostly creating two for each task | 8% |
| deserializing the task and its lineage | 8% |
| the stages' own work, and writing segments | 8% |
| caching the stages' writes | 4% |
| fetching mail (from local files, here) | 5% |
| fetching the task's broadcast | 3% |

The rest is flat, and so is the driver, which took about 3 ms a task. In days of 200,000 mentions the shuffle's writing was 5% of the executors' CPU, and all of Spark about a sixth.

**On real machines it is waiting more than computing.** In the days on eight VMs, stock Spark took 1.5 times the wall time for 1.29 times the CPU, and the cores were 45% idle (40% on our own scheduler; both include two faults).
With one slot on a node, each task in turn waits for the driver, for its inputs' locations and for a block from every other task.

## What we tried

The CPU of all roles for an epoch, the mean of the last ten. The first two rows ran side by side, and so did the last two.

    coref bench --nodes 4 --cores 1 --shards 16 --mentions 40000 --day-mentions 400 --days 20 --queries 0 --no-verify --set spark.shuffle.readHostLocalDisk=false

| | CPU, s | wall, s |
| --- | --- | --- |
| `962b518` | 8.3 | 3.4 |
| **`e3e9f0a`** | **6.9** | 3.0 |
| that, with Spark, Scala and Netty kept from the optimizing compiler | 7.1 | 3.2 |
| `e3e9f0a` with 8 shards | 5.8 | 2.8 |

`e3e9f0a` has three savings, which we did not time apart:

- **Up to 16 KB of a shard's mail return with the task's result,** and leave with the next tasks as a parallelized collection. Such a stage fetches no mail, and on a large cluster has no relays.
  The price is bytes through the driver, whose node is already the slowest. We estimated the break-even at 16 KB, and did not tune it. All shards together may pass 4 MB a stage.
- A link in the lineage has one RDD and several lambdas fewer.
- Log4j no longer walks the stack whenever Spark asks for a logger.

It also gives each core a relay, where two shards a node would have left half of them without. That has not run on a large cluster.

## Not built

- **One task for all of a node's shards** would have a quarter of the tasks and a sixteenth of the blocks. But Spark recomputes a whole task in one place, and a node's shards have different second holders.
  Either one node fetches three shards, or nodes share all their shards in pairs and a loss doubles the epoch, or the epoch starts again in other groups. Each recovers worse than today.
- **Two shards a node** get half of that with no code (the last row). But a lost node then adds half to its partners' work, not a quarter, and a load needs twice the epochs, since an epoch's size is bounded for each shard.
  We have not timed either cost, so the ladder stays at four.
- **Writes kept by the executor,** with the shuffle only as their fallback, would save two RPCs a task and by the profile 1% of a day. We would have to manage their memory, which Spark now spills.
- **Two task slots on a core** would overlap the waiting, and halve each task's memory. An earlier run gained less than its noise. It is what we would time next.
