# What a query costs on small virtual machines: packets

Beats have since [given way](sharing-a-core.md) to long slices and to gathering reads.

## The problem

[Earlier work](queries-beside-the-catch-up.md) had taken a query to 0.85 ms of its servers' CPU. But on eight VMs of one core and 4 GiB
(AMD EPYC), 2,000 queries a second made a day of 60,000 mentions on 2 million take 55 to 116 s (a draft of `db67f0b`). Without queries, such
days later took 12 s.

The servers were the smaller half of it. The VMs' network is a tunnel on the same core, and the host charges its own work for each packet to
the VM. To see the whole, we ran a program that counts its progress at a niceness of 10 on every node. 250 queries a second took **60%** of its
progress, of which the server's CPU time was 18 points. Reading the shards was a quarter of the server's time, and the profile was otherwise flat.

A search is five round trips to other nodes, in four steps: 0.75 for the exact name, 1.4 for the lexicon, 1.7 for the similar names' entities,
and 1.2 for their profiles (a million mentions, 32 shards, counted without a network).

## How we compared

The hosts' load changed from minute to minute, by more than any effect that we looked for. So a throwaway build changed between the designs
every 15 s, on all nodes at once, under the analysts of `coref bench`. Each row is the mean of all nodes over two to five such spells.
About 370 of the packets are the tunnel's own. The tables are from different runs, and cannot be compared with each other.

With the counting program in the executor's place, a base of a million:

| | server, % of a core | packets a second | the program's progress |
| --- | --- | --- | --- |
| no queries | 0.5 | 434 | 253 |
| as it was | 18.4 | 1,678 | 100 |
| no hedge after 8 ms | 16.8 | 1,524 | 107 |
| that, and reading on the event loop | 14.9 | 1,521 | 111 |
| no early hedge; beats of 1.5 ms | 16.4 | 1,510 | 111 |
| **beats of 3 ms** | 16.0 | 1,479 | 117 |
| beats of 3 ms, and reading on the event loop | 15.0 | 1,457 | 119 |
| beats of 5 ms | 15.5 | 1,443 | 123 |

During real days:

| | executor, % of a core | packets a second | p99 of each spell, ms |
| --- | --- | --- | --- |
| *2 million:* no beat | 11.3 | 1,917 | 293-854 |
| no beat, a hedge after 15 ms | 9.9 | 2,030 | 169-1,251 |
| beats of 1.5 ms | 13.9 | 1,787 | 99-325 |
| **beats of 3 ms** | 15.5 | 1,749 | 168-300 |
| *1 million:* **beats of 3 ms** | 10.7 | 1,885 | 222-273 |
| and a hedge after 100 ms, not 40 | 9.6 | 1,893 | 277-631 |
| and one connection for each pair (`47329ef`) | 11.3 | 1,802 | 238-397 |
| and beats of 6 ms | 13.0 | 1,756 | 266-322 |

## What we chose

- **Beats** (`Beat`, `5c04010`). A busy event loop sleeps until 3 ms after its last turn began, so one wake-up and one packet serve several messages. It
  waits up to 4 ms for the threads that read, so that a reply leaves in the beat of its request. We had expected a worse tail, and on full cores
  got a better one. Longer beats save more, but a search of four steps would come near 50 ms on an idle network. A loop that has few
  messages or its core to itself does not beat.
- **No early hedge.** The last entry kept it on an argument. On full cores every node is late at times, and it added a tenth to the packets.
- **[Longer leases](reading-the-newest-epoch.md#later-leases-are-given-back-after-all).**
- **One connection for each pair lost** (removed in `598ee71`). We had reckoned on a sixth fewer packets, and got a twentieth. And the checker showed that a
  node whose port was blocked could no longer call out either.
- Reading on the event loop gains 2% beside the beats, and would stop the node with its disk. Huge pages for the server gained nothing that we could see.

## A new server

The first 20 s of a full load had a p99 of 4 to 5 s. The compilers had a niceness of 6, so the quick one starved behind the very interpreter that it
was to replace. Now only the optimizing compiler gives way. And a server that nobody asks puts 3,000 questions to itself (`Rehearsal`).

Three local nodes, each pinned to a core of a shared Xeon VM, `bench/queries/run URLS 150000 750 2`; one run each:

| p50 / p99, ms | first 20 s | next 15 s |
| --- | --- | --- |
| as it was | 478 / 5,300 | 7.8 / 107 |
| the quick compiler goes first | 17 / 2,755 | 4.1 / 106 |
| and a rehearsal (`966d5f3`) | 9 / 1,425 | 3.7 / 41 |

The optimizing compiler still takes 9 to 14 CPU-seconds of the first two minutes under load. Without it a server took 33-35% of its core, against 21-33%.
A node that restarts under a full load has no time to rehearse.

## Where that leaves us

`coref bench --url ... --total-cores 8 --mentions 2000000`, the same eight VMs, days of 60,000. The commits differ by much other work, and
the tunnel had grown from 44 machines to 244, which alone takes about a tenth of each core.

| | a day | p50 / p99, ms | errors |
| --- | --- | --- | --- |
| a draft of `db67f0b`, 3 days | 55-116 s | 5.9 / 267 | 0 |
| `7488e21`, `--warm-up 90`, 4 days | 23-33 s | 23 / 406 | 0 |
| the same servers again, 3 days | 26-32 s | 24 / 360 | 0 |

**The target of 50 ms is missed by far, and the latency is worse than it was,** as the cores are now full where they used to wait. A server still
takes a quarter of its core, which is 1 ms a query. Part of the tail is the host's: in the last run, a real-time thread that only sleeps found
its VM stopped for 5 to 35 ms at a time, 3 to 16% of the time, and a search waits for a node nine times in a row. We have not accounted for the rest.

All of this is with shards that fit in memory. At 2.5 million mentions a node they do not, and a new search then costs some 75 reads of files, most of
them for the lexicon's ranges in every layer. That is the next bottleneck.

## Not built

- The exact name and the lexicon in one step would save 7% of a search's round trips, and add the dearest scans for common names.
- Pairs of nodes with the same shards would have three peers each instead of seven, so beats would share many more packets. But a lost node's whole
  load would fall on one other.
- Sending a search to its name's node would let the cluster share its remembered replies. We reckon on 15% of a search's cost, and only as far as analysts
  ask the same as each other.
