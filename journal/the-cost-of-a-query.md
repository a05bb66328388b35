# The cost of a query

The optimizing compiler [came back](queries-beside-the-catch-up.md), and on real machines [packets](packets-for-each-query.md) turned out to cost more than all that is here.

All figures are from a 32-core Xeon VM at 2.3 GHz that was busy with other work, at times three times
over. CPU times repeat to about a fifth; latencies there mean little.

## The problem

The target is 2,000 queries a second on eight one-core nodes that resolve a day meanwhile. That is 250
a second on each core, so every millisecond that a query costs takes a quarter of the cluster.

## The HTTP library

`bench/http/compare`: a reply of 400 bytes, 1,000 requests a second, one processor. Two runs.

| | CPU-s to start | µs a request, first 30 s | the next three spells of 30 s | jars |
| --- | --- | --- | --- | --- |
| Vert.x core 5.0.12 | 1.3 | 122-150 | 39-77 | 6 MB |
| Armeria 1.35.0 | 2.5-3.1 | 269-336 | 82-113 | 29 MB |
| Javalin 7.3.0 | 1.7-2.1 | 285-377 | 87-174 | 7 MB |

We took Vert.x, which runs on the Netty that Spark pins, and its core alone. A mention's id may be
`..` or `a/b`, so we wanted no router that normalizes paths. Our own is a list of routes.

## Where the rest went

The library turned out to matter least. A real query cost 1.3 ms, twenty times its share. Five local
nodes held 200,000 generated mentions in 10 shards, and a throwaway open-loop client (not kept;
`coref bench --queries` makes a like load) sent 1,250 queries a second: half by mention, a quarter by
entity, a quarter by name. CPU is that of the five server processes together.

| `/healthz` | by mention | by name | an entity's first page | the mix |
| --- | --- | --- | --- | --- |
| 0.3 ms | 0.6 ms | 1.7 ms | 2.1 ms | 1.3 ms |

A profile had no hot method. Threads woke 14 times a query, and 30% of the time was the kernel's. A
page is dear because an entity's mentions stay at the shards of their ids. And in its first 15 s a
server spent 4.0 ms a query, a whole core.

So we built three changes, and ran each on fresh servers with 20 shards, each pinned to one core.
CPU in ms a query:

| | first 20 s | next 30 s | next 20 s |
| --- | --- | --- | --- |
| as it was | 3.4 | 1.3 | 1.0 |
| + no thread hop under a lease, one write for a peer's frames (55699bf) | 3.9 | 1.5 | 1.1 |
| + the quick compiler alone (e824245) | 1.5 | 1.3 | 1.3 |
| + shards answer on the event loop (f95e856) | 1.4 | 1.1 | 1.2 |

- **Fewer hops and writes** showed no gain there, but the machine's load had gone from 37 to 101
  between the two runs. Repeated back to back at an equal load, unpinned and with the quick compiler
  for both, it went from 1.6-1.8 ms and 10.3 writes a query to 1.3 ms and 8.7. Kept.
- **The optimizing compiler** saves a fifth once it is done, and costs each node about 13 CPU-seconds
  first: it pays after three minutes at peak load. But both runs with it fell far behind at the start
  and failed queries (71 and 643 of 25,000), and neither run without it failed any. A restarted node
  is such a start. Nodes of one or two cores now do without it.
- **Answering on the event loop** saved 11-17%. We removed it (0c30594): a read may wait for the disk,
  or fetch a corrupt segment anew, and the node could then not even ask the other copy. No slow disk
  was tried; this rests on the argument.

## What came next

Queries still took about a third of each core at the target rate. [The next entry](queries-beside-the-catch-up.md)
goes on from there, and brings the optimizing compiler back.
