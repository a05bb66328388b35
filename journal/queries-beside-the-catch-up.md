# Queries beside the catch-up

Later, [early hedges went and a rehearsal came](packets-for-each-query.md), and [fewer threads give way](losing-a-node-at-peak.md#priorities) to the queries.

## The problem

The target is 2,000 queries a second at a p99 of 50 ms, on eight one-core nodes that resolve a day meanwhile.
After [the first work on their cost](the-cost-of-a-query.md), the p99 on real machines was 224 ms.

Eight VMs of one core and 4 GiB (AMD EPYC; their network is a tunnel that uses the same core), 32 shards, days of 60,000:
`coref bench --url ... --total-cores 8 --mentions 2000000`. One run each; the commits differ by other work too.

| p50 / p99 in ms, during the days | all | by mention | by name |
| --- | --- | --- | --- |
| `d71ed04` | 8.3 / 224 | 3 / 127 | 17 / 278 |
| `9c1cd2f`: less work, and a heap that starts at its size | 4.5 / 182 | 2.4 / 92 | 7.6 / 245 |
| `5b7fc8b`: priorities, and the optimizing compiler | 3.2 / **76** | 2.0 / 42 | 5.5 / 101 |

With ingest paced at 1,200 a second, the last had 3.6 / 54. **The target is missed.** The last two changes below came
after this run, and have not been timed on these machines.

## Less work

A profile was flat. The shards' own reading was 15% of a server's time, and waking threads and writing to sockets 29%.

Three local nodes with 24 shards and 400,000 mentions, on a 32-core Xeon VM at 2.3 GHz with a load of 35 to 70. CPU times there
differ by a seventh from run to run, so trust the counts, which are from `/proc`. `bench/queries/run URLS 400000 750 3`
gives each gateway its 250 queries a second, with an epoch every 5 s. The middle rows had parts switched off by hand.

| for each query, all servers together | CPU, ms | threads woken | writes |
| --- | --- | --- | --- |
| before (`46ca9be`) | 1.33-1.36 | | |
| after, without the four changes below | 1.54-1.57 | 10.9 | 9.6 |
| + reads cross to the pool and back in groups (`Convoys`) | 1.47-1.53 | 8.9 | 8.9 |
| + reads that begin together go to few nodes (`HedgedReads`) | 1.56-1.60 | 8.5 | 8.6 |
| + replies are remembered for their epoch (`Remembered`) | 1.38-1.39 | 7.0 | 6.9 |
| + the optimizing compiler, after 30 s | **0.82-0.92** | | |

We cannot say why the second row is above the first: the machine's load, or the storage format, which changed in between.

- **Groups and few nodes** saved wake-ups, but no CPU that we could measure here. Three nodes leave little to choose:
  two thirds of the reads are local. Each read keeps its own frame and its own race. With one request for each node, a shard that is
  still loading would hold up the others.
- **Remembered replies** are exact, because a snapshot never changes and each request still learns its epoch first. One costs
  0.24 ms. A fifth of the queries are such, and they include the hottest name and the largest entity. The share falls with shorter
  epochs, more gateways or a larger corpus, and is nothing if no one asks twice. They take up to 16 MB.
- **The optimizing compiler** had been turned off because it starved a server that started under load. With less inlining, and
  at a low priority, it costs about 4 CPU-seconds and no query failed in a cold start. To cancel the machine's noise, we ran three
  settings at once, one on each node: the quick compiler took 0.97-1.21 ms, both compilers 0.80-1.00, and
  **Netty's native transport** 1.06-1.17 with the quick compiler, which is no gain. We dropped that.
- Parsing in the gateway takes about 7 µs a mention, of a budget of 500. We left it alone.

## Who goes first

We had guessed that CPU was the cause. But at `9c1cd2f` a node was a third idle, its server took 18%, and remembered replies,
which ask no shard, still had a p99 of 80 ms. Only the executor gave way. The distributor, the compilers, and the server's own
parsers and loaders were all equals of the event loop, and nearly every search visits the busiest node.

Now the executor has a niceness of 10, the distributor 7, and those threads of the server 6. We did not separate this from
the compiler. The price: under an overload of queries, epochs get about a tenth of a core, and pauses stretch accordingly. A JVM that
is not run as root warns once that it could not raise a priority, which it is not asked to.

We overlooked a failover. At peak load on the real machines, a new distributor took up to 46 s to start Spark behind a busy server, and
the epoch was over 90 s late. The independent checker found it. Both now give way only after their first epoch (`ea40b04`).

**`SCHED_IDLE` for the executors** (`chrt -i`) gave 3.4 / 71, which is within the noise. It would let queries stop the epochs, and lost.

## The lease

A gateway dropped its lease as soon as a renewal showed that an epoch was announced, although the distributor was waiting for that
very lease to run out. Keeping it took the requests that wait for ZooKeeper from 5.7% to 3.5%, in the local set-up
(`coref_epoch_wait_seconds`).

## Hedging sooner

A search takes four steps, so a hedge after 40 ms cannot keep it under 50. On the real machines, 5% of the look-ups spent over 10 ms in
the gateway. So a read is now hedged after 8 ms, but only a tenth of the reads may be, lest an overload double itself. A node whose own
answer follows within 80 ms is forgiven at once, or every node would always be a suspect.

We tried it on the three local nodes, with no preference for a node's own copy, by pausing each server for 10 to 60 ms, 5% of the time.
Searches that spent over 25 ms in a gateway fell from 2.0% to 0.6%. The client's p99 did not move (43-47 against 44-53 ms): there it is set by the pauses of the
gateway that was asked. CPU rose by up to 8%, at a higher load of the machine. We kept it, since a search on eight nodes
depends on more of the others. That is an argument, not a measurement, and [the measurement](packets-for-each-query.md) later went against it.

## What misled us

The first seconds of every load had a p99 of 0.3 to 2 s, and we nearly built a rehearsal for fresh servers. It was as bad on warm
servers with 98% of the replies remembered: it is the client that is cold.

## What is left

Asking the lexicon together with the exact name would make a search three steps, but would add the dearest scans, those of common names.
It was not built. Nor was a cache of rows: reading is a sixth of the cost. The distributor's node is still the slowest
(2.1% of its look-ups took over 50 ms, against 0.4 to 1.4% elsewhere).
