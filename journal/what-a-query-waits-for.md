# What a query waits for, and what a first day costs

**The problem.** On 24 nodes a day's mention cost 570 µs of CPU, three times as much as in a warm `serve`. The queries' p99 had risen from 35 ms to 53.

## How we measured

Three nodes, each pinned to a core of a 32-core AMD EPYC VM, and the client on a fourth. Other work kept the machine at a load of 80 to 170, and **the same build took from 42 to 61 CPU seconds.**
So options were compared within one run, one on each node, and mostly once. Nothing here was timed on 24 nodes.

    coref bench --nodes 3 --first-cpu 4 --mentions 300000 --day-mentions 60000 --days 2 --queries 30 --seed 7101 --warm-up 3 --no-verify

## Where the CPU goes

Both days at `a6152dde`, from each thread's clock and from `perf`.

| | CPU seconds of 42.1 |
| --- | --- |
| the workers' tasks, in optimized code and in the kernel | about 12.5 |
| the tasks in the interpreter, in profiled code, in code that was later discarded, and in the JVM | about 3.8 |
| the workers' optimizing and quick compilers | 6.0, 1.6 |
| their mail; their collectors, half of it for touching new pages | 1.8; 1.1 |
| the servers' event loops; compilers; parsers; all else | 3.1; 3.4; 0.4; 1.8 |
| the voters, over half of it for the registers | 2.8 |
| the bookies, with the replica store | 1.9 |
| the distributor and its candidates; the supervisors | 0.7; 0.6 |

So 35% is compiling and cold code, which a process pays once. At 3 million mentions a node that is a few seconds of the first day.
A register's answer costs a voter about 0.5 ms, with a flat profile. The benchmark's own 40 looks a second at the newest snapshot cause half of those here.

## A query waited for the idle compiler

A trace of the scheduler showed the gateway's threads blocked in `pthread_cond_broadcast`, until the optimizing compiler's thread ran.
Whoever queues a method for either compiler wakes both. With this C library, the next broadcast then waits until each of them has had the core. We had given that thread a low priority and a long slice, so it was the last to get it.
A cold server queues methods all the time. That fits the rise of the p99, since a quicker load had left the servers colder. We did not confirm it on the older commit.

We found it by making it worse: we had lowered the compiler's priority further, to save CPU.

| the compiler's niceness and slice | ms for which one server's query threads were blocked | the longest |
| --- | --- | --- |
| 6, 10 ms, as it was | 176 | 18 |
| 13, 10 ms | 577, 709, 1,049 | 168 |
| 6, 0.1 ms | 16 | 3 |
| **10, 0.1 ms** | 17, 18, 43 | 11 |

Two smaller changes went with it.

- **All of a query's threads go first,** and not only the gateway's loop. On warm servers, with the designs taking turns every half second and 725 queries for each, that took the p97 from 15.8 ms to 14.1. That trial also raised the voters' loops, which we did not build.
  Long slices for all other threads gave 15.9, short ones for the query's 15.0, and `SCHED_BATCH` for the others 16.3. A niceness of -15 gave 12.6, but needs more privilege than the unit grants.
- **An unchanged epoch pointer passes through one thread less.** That thread had waited 0.39 s for the core in two days, and now 0.03.

## Warm workers before the load

A base never attaches to stored entities, so that code was first compiled in the first day. Workers now [warm up](warm-workers.md) in an empty cluster from 32 shards on, and no longer from 256.
With one shard on each node, the warmed worker took **8.4 CPU seconds for both days, and the cold one 10.2.** Its tasks in the load took 8.4 s against 10.7. The warm-up itself costs about 20 s of a core that is mostly idle then.
Such a worker does not ask to be spared, or those that finish first would get all the shards. The warm-up also fitted two models where one does, since its loop began before the base was whole.

## What lost

| | CPU seconds of one node |
| --- | --- |
| Eight times higher thresholds for the worker's optimizing compiler | The days took 8.8 for 9.4, but the load's tasks 9.3 for 8.5. With milder ones, 10.1 for 10.3 |
| Keeping stale methods in its queue | 9.7 for 9.4 |
| Higher thresholds and less inlining for its quick compiler | 10.2 for 10.2 |
| Those higher thresholds for the server | 2.8 for 3.3 in two days, but 24.9 for 22.9 in the next fourteen |
| **The server without the optimizing compiler** | 2.1 for 3.3, and 19.8 for 22.9. It would suit this benchmark. But parsing took half as long again, and we expect the same or worse of exports, screening and HTTPS |
| Excluding only Netty and the like from it | 2.9 for 3.1 |
| Huge pages for servers and voters | A gain in one run, and none that was clear in the next |
| Fewer checks in Netty and Vert.x | 4.6 for 4.5 |
| The optimizing compiler for voters | 1.9 for 1.4 |

## On 500 nodes

Their p99 was 152 ms. The hottest name, whose reply is remembered and asks no shard, had 73 ms. So half of that tail lies in the client, the gateway and its round to the voters. Look-ups had 84 to 95 ms, and searches 175 to 192.
The records do not say more. We did not change the hedging, since one machine cannot judge it.
