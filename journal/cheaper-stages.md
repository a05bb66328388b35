# What a Spark stage costs, and light mail through the driver

**The problem.** [On stock Spark](stock-spark.md) a stage with almost nothing to do took 0.36 s on eight one-core VMs, against 0.06 s on our own scheduler, and 0.6 to 1 s on 128.
Fewer stages are one remedy. This entry is about the cost of each. **The gains are small: a sixth of a tiny epoch's CPU, later a fifth more, and we expect little of either in a day on a few nodes.**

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

## Fewer messages for each task

With a thousand nodes the driver is the limit, since it handles several messages for each of 4,000 tasks in each stage. Half of them came from Spark's cache, which asks and tells the driver about every block of writes.

- **An executor keeps the epoch's writes itself** (`969bdf32`), under the attempt, the stage and the shard. They are in the shuffle too, and every run of a task gives the same bytes. So an entry may be lost or written twice at any
  time, and a task that moves to another executor reads the shuffle. We had put this off because we would have to manage the memory. The entries are soft references, and once an epoch's writes pass an eighth of the heaps, later stages use Spark's cache as before.
- **Each relay keeps to one executor** (the same commit). Before, relays ran anywhere, so in time each executor fetched from every other, and paid a connection and a key exchange for each.
- **The disks are measured in the first stage** (`1c3ee935`), and not in one of their own. That makes a day 15 stages.

We timed the three together:

    coref bench --nodes 4 --cores 1 --shards 128 --mentions 40000 --day-mentions 400 --days 10 --queries 0 --no-verify --seed 1575 --set spark.shuffle.readHostLocalDisk=false

| ten epochs of 400 mentions on 128 shards | stages each | wall, s | CPU of all roles, s |
| --- | --- | --- | --- |
| before (`053d4a71`) | 15.1 | 176 | 443 |
| **`1c3ee935`** | 14.1 | **129** | **352** |

One run each, side by side on the same shared VM, at a load of about 100. A run on 1,200 shards of one machine went from 43 s for a tiny day to 28; that figure is from notes, and its logs were lost.
`3e913281` and `bd4f7aa7` size the driver's young generation and event queues for a large cluster, compress the placement, and have workers ask the master for one field. We have no figures for those.

## Fewer shards for slower nodes, again

Our own scheduler gave [a slower node fewer shards](slow-nodes.md), and on Spark only a node that is three times slower is passed over. `db31485b` brought the finer rule back. With a busy loop on one node's core:

    coref bench --nodes 4 --first-cpu 20 --mentions 300000 --day-mentions 100000 --days 6 --queries 40 --warm-up 3 --seed 1572 --no-verify

Six days took 110 s with it and 90 s without. That is one run each, on different cores of the shared VM at a load of 40 to 80, so it does not show that the rule does harm. It showed no gain either, and we removed it (`570eccab`).
Real machines of unequal speed would be the fair test, and we have not run it.

## Where a day's CPU goes

    coref bench --nodes 4 --cores 1 --mentions 2000000 --day-mentions 120000 --days 7 --queries 40 --warm-up 3 --seed 1574 --no-verify

Days 3 to 7 at `570ecca`, with async-profiler in every process; one run on the shared VM, under load. The figures are µs for a new mention, 295 in all.

| | µs |
| --- | --- |
| scoring candidates; attaching and sampling | 35; 31 |
| the blocking index; choosing candidates | 15; 9 |
| reading, admitting and summarizing mentions; the query index | 21; 15 |
| writing segments, with compaction | 24 |
| Spark and the network in the executors, of which the shuffle's files are 21 | 50 |
| the executors' compilers and collector | 15 |
| the driver; the gateways, with the queries | 19; 23 |
| ZooKeeper; the bookies; the other processes | 15; 14; 8 |

No method takes over 3%. **The aim of 130 µs cannot be met by tuning:** our own code in the executors takes 151, and the platform 144. The estimate behind that aim was made with our own
scheduler and fewer candidates, and both have since been traded away: for a stock Spark, and for recall. Much of the platform's part is fixed for each task, so it weighs less in a larger day.

## Settings, and two task slots on a core

With one slot, a core idles while its task waits for the driver or for its inputs. `7b000ab4` gave it two, with either both computing or one at a time. Six clusters ran at once on an otherwise idle 32-core AMD EPYC VM,
on different cores each time.

    coref bench --nodes 4 --first-cpu C --mentions 1400000 --day-mentions 150000 --days 4 --queries 40 --seed 1578 --warm-up 5 --no-verify

| seconds, in three runs | the base | four days | their CPU |
| --- | --- | --- | --- |
| as it is (the second run did not start) | 178, -, 161 | 42.6, -, 42.5 | 129, -, 130 |
| two slots, both computing | 182, 194, 168 | 41.8, 45.0, 41.2 | 129, 140, 129 |
| two slots, one computing | 155, 191, 143 | 39.6, 46.3, 39.9 | 136, 143, 137 |
| `--shards 8` | 188, 203, 175 | 40.9, 38.5, 36.9 | 123, 119, 114 |
| huge pages for the executors' heaps | 176, 188, 160 | 39.8, 43.9, 41.4 | 123, 135, 127 |
| `spark.shuffle.compress=false` | 175, 184, 160 | 40.8, 42.7, 41.3 | 126, 130, 127 |

**The third row's gain was false.** In two of its runs the nodes used 3.6 cores of their four, where all others used 3.1. The benchmark pinned each process once, so one that started at that moment could keep
other CPUs, and we believe that happened. It now pins until nothing has changed (`be67487a`). With that, and every thread's CPUs checked, we ran six clusters of each kind (`--mentions 700000 --day-mentions 100000 --days 3 --seed 1579`).
Three days took 44.9 s (44.2-45.4) with the second slot and 44.3 (41.3-46.9) without. A further three of each all ran into our time limit while the host was starved of CPU. So we removed the slot, which would also have needed memory for a second task.
On a real network it has more waiting to hide, and we have not tried it there.

Huge pages and an uncompressed shuffle each gained 3 to 7%, which is within what runs differ by, and the second sends more bytes, which cost more on real machines than here. We changed neither.

## Not built

- **One task for all of a node's shards** would have a quarter of the tasks and a sixteenth of the blocks. But Spark recomputes a whole task in one place, and a node's shards have different second holders.
  Either one node fetches three shards, or nodes share all their shards in pairs and a loss doubles the epoch, or the epoch starts again in other groups. Each recovers worse than today.
- **Two shards a node** get half of that with no code (the last row). But a lost node then adds half to its partners' work, not a quarter, and a load needs twice the epochs, since an epoch's size is bounded for each shard.
  Days were 4 to 13% shorter with two (above), and the load 6 to 8% longer. We have not timed the loss of a node, so the ladder stays at four.
