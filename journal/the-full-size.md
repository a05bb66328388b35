# Towards three billion mentions on a thousand nodes

## The questions, written before the runs

1. **64 nodes of 3 million.** Do the store of replicas and the resident workers keep every acknowledged mention through real power losses and a split of the network, under load?
   What do a load, a day and the check cost there, and so what will fit into the 900 core-hours that we have for the full size? One machine can neither lose its page cache nor hold this corpus three times.
2. **About 300 nodes, nearly empty, for a few minutes.** Above 256 nodes this network delays a first packet by seconds. Does a cluster form and publish epochs there?
   A failure to start at 1,000 nodes would cost a quarter of the budget, and no smaller cluster has those delays.
3. **1,000 nodes, once.** Do barriers, connections, voters and recall hold at 3 billion mentions?

   The pool refused that cluster: it lent at most 500 nodes that day. So the same questions go to half of the size, at the same density: 500 nodes, 1.5 billion mentions, days of 50 million, and one name on 5 million.

All figures are single runs. The VMs had one core, 4 GiB for each core and 8 GiB of disk, except where it says otherwise. Their network is a tunnel on the same cores, and their speeds differ severalfold.
Each node was its own client, and `idle-search` and `rebuild-reserve` were off.

## 64 nodes

The five seeds had three cores. `17fa6628` loaded 192 million in 23 minutes, and took 115, 110 and 118 s for three days of 5.76 million. The cluster then went on with `4550fa2b`.

| what was done | what came of it |
| --- | --- |
| All 64 lost power, with a whole day acknowledged and 6% of it published | They served after 33 s, and had the day 110 s later |
| The next two days | 212 and 110 s |
| In one day two nodes lost power, and seven were cut off for 20 s, a voter among them | **389 s.** 0.9% of queries failed. Some shards had all their copies beyond the cut |
| `verify` | Passed on all 232,320,000 mentions. Precision .974, recall .942 |

So nothing was lost, but much time was. These were the causes:

- **One VM was five to ten times slower than the rest.** It left most epochs, and came back to the next with all its shards, since a node's speed was that of its last three stages. The memory had been set for tasks of 100 ms, and here they take a second.
  In the day of 212 s it could not leave, apparently because its partner was out too. Speeds now remember 20 stages, a starved node returns with one shard, and a shard's third owner may run it.
- **The cut of 20 s moved 58 shards.** The placement gave the seven up after 15 s, and planned a third layout when they returned. Disks filled, and tasks waited up to 41 s for files. The grace now grows with a node's bytes, and nodes get their shards back.
- **The candidate that was cut off deposed the sound distributor** once the network healed.
- **A day's last 0.3 to 0.9% came late** from the slow VM, and cost a second epoch of 12 to 20 s, [most of it merges](merges-between-days.md).

The cut was not repeated on real machines after those fixes.

A smaller read-ahead (32 KB for 2,560) on every other node cut its reads from 38 to 22 MB/s, but its busy time only from .58 to .55. We left it as it was.
With 4,000 shards on the 64 nodes, a load of 16 million and a day with three kills worked. We gave the cluster back before that run's `verify` had ended.

### Found by reading, for more than 128 nodes

None of these was measured by itself.

- A sender's window was 64 MB divided by all nodes, which at 1,000 is less than one batch. Each batch would have waited for two hops. It is now divided by a row, and relays send each node one batch at a time.
- Every server would have warmed up with 3,000 queries after the load: about 50,000 rounds a second at the voters, and a connection from each node to every other.
- A gateway that waited 5 ms for a new outline fetched it from one more voter.

## 270 nodes

`c5a76956`, with 500,000 mentions a node. Seeds had four cores, and the six gateways that took the 2,000 queries a second had three. The cluster formed in a minute, and late first packets did no harm that we saw.
A load's epoch cost 440 µs a mention, against 315 on 64 nodes. The last 2% of the surveys held all others up for half a minute, and ingest made 1,200 transactions a second. So clients no longer wait for the last few, and send larger requests when they are many.
A day of 4 million took 28 s, and 58 s with the distributor's node and two others killed and one slowed. No query failed. Two of the 270 sums of `verify` were still missing when we gave the cluster back.
