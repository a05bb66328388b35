# Shifts: a stage is no longer a Spark job

**Overtaken:** epochs now run [as ordinary jobs on a stock Spark](stock-spark.md). The shifts and their benchmarks are last in `5a30c39`.

**The problem.** Cores waited at barriers for 25 to 45% of an epoch, where we allow 25. Every stage had 70 to 100 ms in which next to nothing
ran. A task cost the distributor 1 ms once it was warm, which on 1,000 nodes is a second for each of 40 jobs. And on eight nodes it never got
warm: 160 tasks an epoch leave Spark's scheduler half compiled, and a new distributor took a quarter of its core for a minute.

## What the waiting was

We logged every task's launch, reply, exchange and shards on the distributor (a patch that was not kept). Eight VMs of one core and 4 GiB (AMD EPYC, busy hosts; their
network is a tunnel on the same core), no queries, a base of 2 million, then days of 240,000 and of 30,000:

    coref generate --mentions 2000000 --days 12 --day-mentions 240000 --out c     # day 12 is split into eight
    coref ingest --wait --url ... c/FILE                                           # one after another

At `fc80200`, a day of 240,000 had 0.8 to 1.1 s of *latency* (from the launch until the task runs, and from its end until the driver
knows), and 3.3 to 4.7 s of *imbalance* (waiting for the last node), in 15 to 24 s. A day of 30,000 had 0.7 to 0.9 and 1.6 to 2.1, in 5 to 9 s.
This entry is about the latency; [the next](taking-over-shards.md) is about the imbalance.

## Options

- **Tune Spark further.** Its profile is flat, and we had [tried](the-cost-of-a-stage.md).
- **Our own sockets, and no Spark task at all.** We would own logins, connections and the transfer of files.
- **One Spark job an epoch,** whose tasks stay for its stages. On paper only: starting and killing them would be two cold jobs an epoch.
- **One Spark job a term.** Chosen. Spark starts a *shift* on each core that joins, as its continuous streaming does. The distributor sends a shift its next
  task over Spark's own authenticated connection, and gets one message back.

So Spark still starts and stops the executors' work, carries the messages, and keeps and serves the shuffle files. It schedules nothing within an
epoch. That is a further departure from the starting design, although [the retries were already ours](one-exchange.md). The pinned scheduler and the
three slots for each core went. The heartbeats are now the shifts' own, and any reply counts as one.

A fetch took two round trips, since Spark first opens blocks and then asks for them. It now asks for a stream by the block's name (`BlockStreams`), and connections are made side by side. And
partitions of 4 KB or more are compressed while that saves a fifth. A sample of the mail that holds text shrank to under half with zlib; we did not time that change apart.

## Measured

`bench/stage-overhead 4 1 16 20`, on a 32-core Xeon VM at 2.3 GHz with a load of 40, one run each. Milliseconds of CPU for an empty stage, after 15 epochs:

| | driver | an executor |
| --- | --- | --- |
| a job for each stage ([as recorded then](one-exchange.md#measured)) | 24 | 17 |
| shifts (`c684fd0`) | 5 | 10 |

On the eight VMs, one run for each commit (`da6cf52` and the last as they were before they were rebased on others' work; `6a03374` with huge pages). Seconds in an epoch, as a range over its days. The later commits also have other changes to the
search and the storage, and some a larger corpus by then, so compare the first three columns and not the last.

| days of 30,000 | latency | exchange | at barriers | the epoch |
| --- | --- | --- | --- | --- |
| `fc80200` | 0.70-0.89 | 0.44-0.49 | 34-48% | 5.4-8.7 |
| shifts, and mail by shard (`da6cf52`) | 0.34-0.48 | 0.71-0.98 | 28-43% | 3.8-4.5 |
| routes for each stage, one round trip (`6a03374`) | 0.21-0.30 | 0.40-0.47 | 22-32% | 4.3-5.6 |
| the last run (`971047d`) | 0.37-0.49 | 0.53-0.62 | 29-34% | 4.4-5.2 |

| days of 240,000 | | | | |
| --- | --- | --- | --- | --- |
| `fc80200`, three days | 0.75-1.13 | 0.95-1.36 | 24-31% | 15.3-23.9 |
| `6a03374`, eight days | 0.31-0.55 | 1.17-1.54 | 16-24% | 15.2-19.2 |
| `971047d`, six days | 0.39-0.58 | 1.30-1.76 | 14-24% | 14.8-22.1 |

The cheapest stage fell from about 100 ms to 25. **The epochs gained less than that suggests.** A third or more of each is its last stage, which writes segments, and in a young
cluster a task's own thread has less than half of its core. We meant to time old against new on an idle machine, and every run hit a time limit that we had set too short.

## The JVMs

In a cluster's first five minutes (`fc80200`) a node's tasks took 41 to 51 s of CPU, the executor's optimizing compiler 19 to 25, its quick compiler 4 to 7 and its
collector 3. The server's compilers took 9 to 15, and the distributor's 23. That is most of why small benchmarks look bad, and about 3% of a load of 3 million
a node. So we left tiers, collectors and heaps as they were, and did not build an archive of classes. Huge pages for the executor's heap, on every
other node in two runs, made no difference that we could tell from the nodes' own.

## What we got wrong

- **Task numbers.** The first shifts counted their tasks themselves. Blocks from two executors then had one name, and mail was lost. `SparkWorkersTest` failed at once.
- **A broken exchange passed six of its eight tests.** With a setting that made every fetch fail, the distributor gave up all executors but one, which did the
  epochs alone, correctly. We saw it on real nodes. The first test now demands that every node is still used.
- **Rarer Spark heartbeats would have slowed the failover.** An executor that stops waits up to 10 s for one that hangs on a lost driver. We saw that by reading, and turned them off.
- **A steady feed was taken for a burst ever after one,** and every epoch then waited 0.8 s for quiet. The log showed a second between one epoch and the next (`dfdede9`).
