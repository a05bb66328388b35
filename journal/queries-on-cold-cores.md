# Ten queries a second, on a core that does other things

**The problem.** On real one-core nodes, ten queries a second took about 9% of the core in the server, and their p99 during a day was 94 ms. The aims are 5 ms a query and 50 ms. **Nothing here reached them.**

## Where the CPU goes

Six local nodes with 700,000 mentions, each pinned to a core of a machine at a load of 60 to 80. Each node was asked ten look-ups, exact searches and entities a second, and none was cached. The designs ran side by side on different nodes, so they share the noise. One spell of 30 or 40 s each, two minutes after the start.

| the server, ms for a query | the gateway's thread | the voters' answers | the epoch's reader | other nodes' reads | the optimizing compiler | all | wake-ups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it is | 1.4-1.6 | 0.6 | 0.12 | 0.4-0.7 | 0.9-1.5 | 4.5-5.0 | 21-23 |
| the quick compiler alone | 1.5 | 0.7 | 0.10 | 0.5-1.0 | none | 3.5-4.0 | 20-21 |
| lower thresholds for the optimizing one | 1.2-1.4 | 0.6 | 0.10 | 0.4 | 1.1-1.3 | 4.3-4.4 | 23 |
| the round on the gateway's thread | 2.2 | none | none | 0.5-0.8 | 0.9-1.1 | 4.4-5.0 | 16-17 |

A query made 4.5 calls, of which three are its round. Two thirds of the time are in Java, with no method above 1%, and a fifth is in the kernel. We take that for cold processor caches, since at thousands a second the same work takes a third of the time.

## What lost

- **Fewer threads.** With the round on the gateway's own thread, the three threads' 2.3 ms became 2.2, and the latencies stayed. That is not worth a second path through the promise that epochs go forward. The commit after "Confirm the epoch on the gateway's own thread" removes it.
- **The quick compiler alone** saves a fifth, but only while the other is still compiling, which ends. The same process parses what is ingested.
- **Voters as relays,** on paper. A plain node would save two calls of 4.5, but each voter would handle two thirds more. Where voters have one core too, every barrier waits for them.
- **A round of two voters,** on paper. A publish would then need four of five, and so stop when two are down.
- **An earlier hedge** was not tried again. It [lost twice](packets-for-each-query.md) on real machines, and loopback cannot judge it.

## Queries during a feed

They were slower than in 0.3.0, [until later](waiting-for-a-relay.md#what-it-gains). `coref bench --nodes 12 --first-cpu 0 --mentions 90000 --day-mentions 15000 --days 1 --queries 240 --seed 7311 --warm-up 5 --pace 600 --pace-seconds 15 --set idle-search=off --no-verify`, in turn on an idle machine. The first run of 0.3.0 passed our limit of two minutes, and has no figures.

| | `1622d81b` | `3c96d6d85` |
| --- | --- | --- |
| p50 during the day, ms | 7.9, 8.2 | 7.2, 7.6, 7.4 |
| p50 during the feed | 7.2, 6.8 | 11.4, 13.4, 11.7 |
| p99 during the feed | 55, 47 | 55, 65, 62 |
| from acknowledged to found, p50 in s | 4.0, 3.7 | 2.6, 2.9, 2.5 |

**A wrong guess:** that the feed's further reads switch the relays on. Six nodes on a busy machine had a p50 of 8.6 ms with relays allowed, and 8.2 without, and made as many calls. The cause is not known.
