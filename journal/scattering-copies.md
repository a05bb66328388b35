# Scattering copies

**The problem.** `PlacementPlanner` broke ties by the order of names, which are addresses by default. So nodes formed groups of eight that served only each other's shards.
The testers' reports on shapes and speed measured it: 21 of 23 adjacent pairs of 24 nodes held both served copies of some shard, and the loss of 20 adjacent machines of 2,000 took a part of the record with a chance of 45%, where random ones have 0.7%.

| option | |
| --- | --- |
| Break ties by a hash | Done. It mends new clusters only |
| Plan an existing cluster anew | Nearly every copy would move at once |
| Let a server and the third owner change roles | It moves no file, but the three holders stay the same |
| **Exchange one server between two shards whose servers are neighbours, a few at a time** | Chosen (`NeighbourSeparation`). No node's load changes, and nothing is stored: each step follows from the placement alone |

A step begins only when no shard is moving and no node is down or full. In it one node of eight fetches one shard. `AdjacentMachinesTest` takes groups of eight apart in under 50 steps, on up to 2,000 nodes.

**Two wrong guesses.**

- We first stopped when as few shards were on neighbours as chance would give. On 200 nodes adjacent *pairs* were then still worse than in each of 100 random orders, since the old groups favour the nearest. It now goes on to half of that.
- `OwnerPlanner` made the server that left the third owner, so the old neighbours would still have held two of the three copies. It now prefers the former third owner. We saw that by reading.

On 24 real processes, 1 of 23 adjacent pairs and none of 22 triples then held all copies of a file (one run of the testers' case). The moves of an existing cluster were run only in the planners.
