# Where the seconds went when a node was lost

## The problem

The loss of one node may pause ingest for 5 s, and that of ZooKeeper's leader may cost 10 s of 503s. The
[checker](checks-of-0.1.0.md) had seen 5.1 to 8.6 s and 11.5 to 16.6 s, and failed queries in five kinds of fault that nobody had
explained. Its first reports had been met by shortening one time-out after another. This time we ran the faults with ZooKeeper's
and BookKeeper's own logs on, read their code, and accounted for each second.

## What we found

| | cost | now |
| --- | --- | --- |
| A leader that hears nobody steps down, but has the newest history and can still send its ballot. It wins, and the others try to reach it | 2.7 s a round, once or twice | A leader that lost its followers sits out 2.5 s. A voter casts no ballot unless a quorum answers it, and follows no winner that does not (`ReachableElection`) |
| A session tries the voters in turn. It sleeps up to 1 s before each and 1 s after the last, and waits for a silent one | up to 4 s after the election is over | It asks the voters' status ports, and connects to one that serves (`ServingVoters`) |
| An append gave up after 6 s, or after 1.5 s without a session. Its new stream could choose the dead bookie again | 3 s | It waits for 9 s, and keeps its stream. A repeated request recognises its own first success |
| Ingest asked for the epoch before it wrote, so it met the dead bookie only after the election | 3 s | Both at once |
| **After a split has healed**, a connection with unsent data stalls for about as long again, while TCP backs off | the *next* loss failed queries for 13 s; a voter came back 10 s late | Connections to bookies end after 3 s without an acknowledgement. A voter that is cut off drops those of the election |
| A query failed at once while no session was connected | all queries, for 1 to 2.5 s | It waits up to 1.8 s, unless the node has heard nothing for 6 s |

Three more were found by reading, and not seen in these runs. A winner whom too few follow waits 7 s for them, and twice that is
the 14 s election that was seen once; a voter that has served before now waits 2.5 s. A bookie whose session ended during an election
waited for its old registration to expire, and exited if that took over 4 s; it now replaces it. And BookKeeper's ZooKeeper client
leaked a session for each attempt to reconnect, and went on trying after it was closed.

**The unexplained failures** had two causes. Where the full or emptied disk, or the drained node, happened to be that of ZooKeeper's
leader, they were the election. With two emptied disks, they were the shards that had both holders on those nodes. Any node can fetch
any segment, so a third now stands in; every gateway chooses the same one, so that one node fetches and not all.

## Figures

`checker/check local --nodes 6 --seed 5 --kinds ...` with the kinds below, before (`74c4460`) and after (a draft of `db67f0b`, without
the stand-in or the fourth row above). One run each, on a shared 32-core Xeon VM at 2.3 GHz.

| | 503s for | ingest paused |
| --- | --- | --- |
| `kill-node-of-zookeeper-leader` | 2.1 s → none | 2.7 → 2.1 s |
| `cut-to-node-of-zookeeper-leader` | 6.6 → 3.8 s | 10.3 → 7.6 s |
| `cut-from-node`, just after that | 13 s → none | 12.8 → 3.4 s |
| `block-zookeeper-leader` | 9.5 → 3.8 s | 11.6 → 5.1 s |
| `empty-disk` | 2.3 s → none | 3.3 → 2.4 s |
| `add-and-drain-zookeeper-leader` | 0.9 s → none | 2.3 → 2.6 s |

At `db67f0b` (seed 101), five silent leaders paused ingest for 4.6 to 5.4 s, and four other silent nodes for 3.1 to 3.4 s. The worst was a
leader that was cut off for only 1.7 s: the others found it again just before it stepped down, which cost 6.2 s of 503s and 7.4 s of ingest.

The election and the dead bookie can still come one after the other: if a group was on its bookies when the leader fell silent, the next waits
behind it. That paused one gateway's ingest for 8.0 s (`7488e21`, seed 78).

## A leader that loses packets

It is worse than a dead one: enough gets through to keep it leader, or to elect it again. It now opens a connection to each other voter twice a second, and resigns
if three of the last eight to *every* one failed (`LinkCheck`). The kernel answers those, so a busy voter does not count. It then sits out 7.5 s.

`checker/check local --nodes 6 --seed 3 --kinds lossy-node --faults 6`, changed to strike ZooKeeper's leader each time, with these losses each way. One run each, on the shared 32-core VM.

| packets lost | failed queries, before | after | ingest paused, before | after |
| --- | --- | --- | --- | --- |
| 20% | 0, 0 | 0, 0 | 4.3, 7.2 s | 6.5, 3.2 s |
| 30% | 451, 1,205 | 0, 0 | 9.7, 24.2 s | 3.0, 4.0 s |
| 40% | 1,192, 693 | 39, 231 | 24.9, 14.4 s | 7.9, 7.3 s |

Our first version resigned at most once in two minutes, for fear of a network that is bad everywhere. Two of six faults then met a leader that might not, and paused ingest for 8 and 30 s.
A resignation costs about a second, so the limit is now 20 s. Epochs are still up to 58 s late: the node goes on working and storing. No test of the suite loses packets; only the checker does.

## What we did not do

Three of the four seconds that remain are `syncLimit`, and the 3 s of a plain loss are the bookies' time-out. Both could be halved. But
a node of one core that is merely busy would then be taken for dead, and that costs more than the second saved.
