# Queries and epochs on one core

Gathering and the choice by delay have since [been removed](queries-at-the-real-rate.md).

## The problem

On eight one-core nodes with 20 million mentions, a day ran at 1,154 mentions per core-second without queries, and at 210 with 2,000 a second.
And on an idle machine the queries' p99 had gone from 16 ms to 43. Most of the cost at that size was a search's reads of files, which is
the directory's to mend. This entry is about the rest: packets, threads and the scheduler.

## How we measured

Eight VMs of one core and 4 GiB (AMD EPYC, Linux 7.3, their network a tunnel on the same core, 32 to 42 machines in it), 2 million mentions, which fit in memory, and
the analysts of `coref bench` at 2,000 a second. A program that only computes stood in for the executor, at its niceness; **left** is the share of the core that it got.
A throwaway build changed between designs every 12 s, on all nodes at once. The hosts' load varies, so only rows of one table compare.

| at `fc80200` | left, % | the server, % | packets sent a second | all in, ms a query |
| --- | --- | --- | --- | --- |
| no queries | 90 | 0.4 | 66 | |
| only remembered replies | 77 | 3.8 | 310 | 0.5 |
| only look-ups of mentions | 67 | 8.0 | 560 | 0.9 |
| the analysts' mix | 48 | 17.4 | 1,134 | 1.7 |

So taking a request and sending its reply costs 0.5 ms here, whatever we do, and **each round trip to another node about 1 ms**. The server's profile is flat.

**The tail is the host's.** A real-time thread found every full VM stopped for 6 to 22 ms, exactly every 100 ms: the host charges the VM's packets to a quota of one core.
Each node that a query waits for adds that chance again. With nothing computing, the same mix had a p99 of 34 ms.

## Beats lost, and long slices won

[Beats](packets-for-each-query.md) made a busy loop sleep for 3 ms. The servers were still compiling, so later rows have an advantage of up to two points.

| one spell each, in this order | left, % | p50 / p99, ms |
| --- | --- | --- |
| beats | 51 | 16 / 223 |
| no beats | 49 | 10 / 156 |
| no beats, reading on the gateway's loop | 54 | 6.9 / 127 |
| beats; the computing thread has a slice of 20 ms | 56 | 11 / 127 |
| **no beats; that slice** | 54 | **6.6 / 97** |
| no beats; the server's threads have a slice of 0.1 ms | 49 | 9.8 / 140 |
| no beats; the computing thread is `SCHED_IDLE` | 48 | 10 / 135 |

Linux lets a running thread finish its slice, up to the next tick of 4 ms, unless the one that wakes has a shorter slice. Niceness does not change that. We had expected short slices for the
server to help, but a packet also passes through the tunnel's and the kernel's threads. A long slice for the one that computes puts all of them first. It is 10 ms in
`Niceness`; we did not time that against 20. Beats went in `8cff854`.

## Who reads

Twice we had refused to read on the event loop, because a stalled disk would stop the gateway. Now other nodes' reads have a loop of their own, and it reads by itself, for up to a third
of its time (`Readers`). If that one stalls, the others hedge. This and the next table are with a search of two steps.

| two or three spells each | left, % | packets | p50 / p99, ms |
| --- | --- | --- | --- |
| one loop, and a pool that reads | 49-50 | 937-951 | 7.4 / 75-83 |
| **a loop that reads** | 49-53 | 923-937 | 6.3-8.3 / 69-84 |
| that, and a hedge after 20 ms, not 40 | 48-51 | 975-1,005 | 6.5-7.8 / 67-82 |
| that, and each shard read at its first holder only | 46-49 | 1,128-1,143 | 8.0-9.7 / 89-95 |

A small gain, kept since it is also less code. **One holder for each shard** would halve what a node's page cache has to hold, but costs a fifth more packets. A read that misses the cache takes 0.14 ms on such a VM, a
seventh of a round trip. So we dropped it, without trying it on a base that is larger than memory.

## Which copy, and when

In a real day the executors got only a fifth of their cores, so five points are a quarter more. Here the gateways forgot their replies every 12 s, as after an epoch; that takes the share
of remembered replies from 45% to 20%.

| two spells each | left, % | packets | p50 / p99, ms |
| --- | --- | --- | --- |
| *two nodes compute, and six wait:* by the shards' order | 43-44 on those two | 1,175 | 6.0 / 57-77 |
| **to the holder that was lately quicker** | **48-49** | 1,183 | 5.5 / **44-46** |
| *all compute:* by the shards' order | 42-43 | 1,186 | 21 / 124-128 |
| to the quicker holder | 40 | 1,237 | 28 / 154-255 |
| that, and reads gathered for 5 ms | 41-44 | 1,107 | 27 / 121-426 |
| for 10 ms | 45 | 1,010 | 27 / 136-160 |
| **for 20 ms** | **49-50** | 910 | 32 / 125-140 |

The first case is every barrier. In the second, choosing by delay chased noise and split reads that could have shared a message, so a node's delay is now weighed against the usual one (`Delays`).

Gathering is what beats were meant for. But it holds only the reads, once for each step, and for no longer than an answer usually takes. On full nodes that costs no p99, and where answers are quick nothing waits.
We timed fixed pauses; the rule that sets them ran only together with everything else.

## Where that leaves us

On the same VMs, with the directory's [search in one step](search-in-one-step.md) and much other work. One run each:
`bench/ladder/client $HOSTS --mentions 2000000 --warm-up 60 --no-verify --days N` (40 s of warming in the first).

| | days of 60,000, s | failed queries | p50 / p99, ms |
| --- | --- | --- | --- |
| `03660c4`, in a mesh of up to 250 | 21-23 | | 20 / 520 |
| no beats, long slices, a search of two steps (`c2f54ca`) | 15-16 | 182 of 94,627 | 8.0 / 377 |
| all of this entry (`87103be`) | 15-17 | 0 of 124,338 | 9.4 / 231 |

**Both aims are missed on these machines.** We wanted a fifth of a query's cost, and in memory have saved little of it: the server still takes 23% of a core during a day, and the
tunnel and the host 20%. The days did not get shorter from the second row to the third. But the mesh had grown from 33 machines to 42, and at `883a60b`, between them and on the 42, they took 17 to 22 s.

Over loopback the regression is gone. One idle 32-core AMD EPYC VM, three runs each:
`coref bench --nodes 8 --first-cpu 0 --mentions 300000 --day-mentions 30000 --days 3 --seed 2029 --no-verify`.

| | p50, ms | p99, ms | three days, s |
| --- | --- | --- | --- |
| `15813f5`, from `bench/README.md`, on a million | 3.8 | 43 (39-54) | |
| no beats, long slices (`8cff854`) | 1.9 (1.8-2.0) | 34 (32-40) | 18.0 (16.8-20.7) |
| `d7ee1be`, before its last rebase | 1.3 (1.3-1.5) | **14** (13.5-16) | 18.7 (18.7-21.2) |

So the p50 came back when the beats went, though the bases differ. The p99 fell only with the later changes, the shorter search among them, and these runs do not tell them apart.

## Not built

- **An executor that paces itself**, so that the host never stops the VM. Sleeping 2 ms after every 8 took the p99 from 132-156 ms to 89-101, and what was left from 45% to 40%. Sleeping 4 gave 75 ms and 35%.
  It would slow the main job to suit one kind of host, and still miss 50 ms.
- **Replies kept across epochs.** Only a shard can tell that its rows are unchanged, and asking it is the cost. Asking ahead, in bulk, for the most popular would by our reckoning save three points.
- **Turning the kernel's read-ahead off.** With the page cache dropped every 4 s, a node read 1,500 to 1,900 times a second, and its server took 26 to 36% of the core. On four nodes without read-ahead the bytes fell from 18 MB a second to 9, and the CPU did not fall.
- **A third holder** would save about a quarter of the round trips on eight nodes, and nothing on a hundred.
