# Reading from nodes that may be stale, paused or gone

A request now carries [a hash of its segments](squares-without-cells.md#what-we-built) in place of their list. The reasoning is the same.

## The problem

A shard server may wake from a long pause, or come back with last week's disk. It may also have loaded
an epoch for a distributor that was then deposed, so that the same number is later published with other
contents. None of that may give a wrong answer, and one lost node may fail no query.

## A request names its segments

The obvious request is "shard 3 at epoch 41". Then each shard server has to know what epoch 41 is, and
each of the cases above is a way to know it wrongly. Instead the gateway, which has just learned the
manifest, sends the shard's list of segments with every request. Segments are immutable and
checksummed, so the server has no state that could be stale: it opens those files, fetching what it
lacks, or it fails. It needs no ZooKeeper to answer, and loading ahead of a publish only warms a cache.
The price is a list of segments in each request. The other design was not built.

Promise 3 is then the gateway's alone. A request uses the pointer's lease, or a read that began after
it arrived, never one that was under way. That holds for a request that names its epoch too: its answer
tells the client that the epoch exists, and no other gateway may then be behind it.

## Hedging

A read goes to one copy, this node's if it has one, and to the other after a failure or 40 ms. A node
that lost is asked last for 2 s. Nothing waits for a failure detector. (For a while, a tenth of the reads
were [hedged sooner](queries-beside-the-catch-up.md#hedging-sooner).)

Five local nodes, 20 shards, 200,000 mentions, 1,250 queries a second for 12 s through four gateways,
from the client of [the-cost-of-a-query.md](the-cost-of-a-query.md), with no ingest. The machine, a
32-core Xeon VM at 2.3 GHz, had a load of about 70, which sets the tail in every row.

| the fifth node's server | failed, of 15,000 | p99 | worst |
| --- | --- | --- | --- |
| left alone | 0 | 235 ms | 316 ms |
| paused for 8 s | 0 | 294 ms | 360 ms |
| killed, and its segment files deleted | 0 | 172 ms | 244 ms |

## What we got wrong

- We took "a cut-off node refuses at once" to follow from the lease. The independent checker found the
  queries that begin in the lease's last moments: they waited out the 4 s deadline for shards, and ingest
  5-6 s for bookies. Now a failed read of the pointer fails every request under way.
- The first search on a fresh server took 0.3-0.9 s, and held up the event loop while transliteration
  tables were loaded. They are now loaded before the gateway listens.
