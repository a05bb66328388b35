# Preparing for a thousand workers

**The problem.** A run on 1,000 nodes can be made once. On its network the first packet to a peer that was not addressed for half a minute can be seconds late, and a connection has 2 s.
All figures are single runs of `bench/grid 1000 8 PORT`, on five cores of a machine with a load of 80 to 130. None of this has run on real machines.

## First connections

Workers connected when they first had mail for each other, so a late handshake was an accusation. Above 128 nodes they now connect before they join a view, with four tries, and then ping each neighbour every 15 s.

| | the first stage, s | workers dropped | warnings of failed handshakes |
| --- | --- | --- | --- |
| connecting on demand | 6, and more in later stages | 2 | some |
| ahead, eight at a time, with retries and pings beside them ("Connect workers ahead, and leave fewer out as slow") | 97 | 0 | 1,931 |
| ahead, two at a time, retries included | 37 | 0 | 0 |

These times are of 200 workers on each core. Waiting for new neighbours in every view failed the test of a silent rack, so only an attempt's first view waits.

## The distributor's cost

In heavy stages Java Flight Recorder showed about 15 ms a second on the event loop, and 1 on the thread that runs the stages. So the cost goes with time, and not with mail.
The loop sent 100 heartbeats a second, and pinged each row's leader while it waited. It now sends 50. Fewer would let a route be idle for half a minute.

| messages a shard | before: the distributor's CPU, ms (wall, s) | after |
| --- | --- | --- |
| 1 | 15 (0.4) | 8 (0.4) |
| 10 | 53 (1.7) | 23 (1.5) |
| 100 | 78 (2.7) | 30 (2.1) |
| 2,000 | 223 (7.9) | **103** (7.4) |

The first run includes the recorder's own cost, so the gain is overstated: [an earlier run](resident-workers.md#coordination-alone) without it had 17 ms a second, against 14 now.
**The aim of 30 ms is still missed by any stage that lasts over 2 s,** at 1.4% of one core.

## Sound workers that were left out as slow

On 32 real nodes, three left in two small epochs. An attempt may drop three, each for a minute, so a feed could keep dozens out, and their partners would be late in turn.
The tolerated delay now doubles with each node that is already out, up to 8 s. A fixed limit for the cluster was considered: false alarms would use it up, and a starved node would stay.

## The model

A thousand workers would read 4 GB from three nodes, against a timeout of 5 s for a read. Now the 32 leaders of the rows read it, and each worker passes it to at most four.
That is independent of the segment store, and the hash in the address is checked. More copies in the storage would have needed a change in both stores. Gateways still read it themselves, when a request needs it.

## The ladder

Every client asked the same questions of all gateways, and downloaded the same slice to check the answers. Each now has its own questions, slice and three gateways.
`check` exchanges in two hops: 64 fetches a node for each of its two kinds of files, where it had 1,000, for twice the bytes. Its CPU time is unchanged, but it gives the accuracy before it recomputes the score.
Two real nodes' records of 584 and 911 KB take 5 and 8 KB as 400 samples in the new form of `watch`.
