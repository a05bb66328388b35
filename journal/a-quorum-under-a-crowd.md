# A quorum under a crowd

After a loss of power each voter waits to hear from all others. [On 500 nodes](where-the-time-goes.md#a-split-and-a-loss-of-power) one of them never answered, since the waiting nodes kept it busy.

## What the crowd did

A node has four processes with about eight sessions. Each process gave a voter one second for a handshake and an answer, hung up, and began again. A voter that fell a second behind thus did only work that nobody waited for. A session that found no serving voter also connected to one anyway, on ZooKeeper's port. And every gateway asked the registers again every 200 ms.

## What we changed

| | |
| --- | --- |
| A handshake outlasts its calls | The calls fail as before. The connection gets 4 s, and then twice as long each time, up to 32 s. This holds for all of coref's own calls |
| One asker for each node | The children ask their supervisor, which has at most one question to each voter under way. They ask for themselves only if it is silent |
| Ever less often | From 512 shards on, a voter that did not help is left alone for a time that grows to 2.5 s, and from 1,024 on to 7.5 s. The registers' readers do the same. Small clusters and voters never pause |
| No knocking | A session connects only to a voter that has said that it serves. If that one takes no session, the wait before the next doubles, up to 24 s |
| The voters' own port | +7, with a thread of its own |
| The seeds' supervisors | A waiting node of a large cluster asks one of them in place of all, while most voters answer it. Their heap may grow to 256 MB |

## Numbers

Connections a second at a node whose ports accept and never answer, from four waiting nodes in their second half minute, scaled up:

| port | 500 nodes | 2,000 nodes |
| --- | --- | --- |
| the voter's status, before | about 1,700 | about 6,800 |
| the voter's status | 33 | 133 |
| ZooKeeper's, for clients | 0 | 0 |
| the supervisor's | 13 | 50 |

A voter that answers, and does not serve yet, gets 267 questions a second from 2,000 supervisors, on connections that stay. Each gateway that is being asked adds as many.

We then let two JVMs stand for 2,000 waiting nodes, with the product's own clients, against five real nodes with 1,024 shards. Four of those were pinned to one core each, on a busy machine. The fifth was started 20 s after them. Two runs:

| from the fifth node's start | 500 sessions | 4,000 sessions |
| --- | --- | --- |
| a quorum | 5 s | 4 s |
| all 2,000 had found a serving voter, and had their sessions | 19 s | 37 s |
| CPU of a voter, in all | 10 s | 14 s |

The quorum held through the logins. In the second run the two JVMs stalled for seconds at a time, so the 37 s are partly theirs. A login costs a cold voter about 6 ms. The 16,000 sessions of 2,000 real nodes would thus take five voters with one core about 20 s, which is why refused sessions back off. That back-off came after these runs, and **no run had that many sessions.**

## Wrong guesses, and what lost

- We took the supervisors for harmless. The connections of 2,000 nodes left 42 MB in the old generation of a seed's supervisor, whose limit was 43.
- A back-off alone would not have been enough: each attempt would still have been given up just before the voter got to it.
- One port with a queue for the voters' addresses would need no new port. But the kernel's queue is shared, and nodes on one machine share their address.
- ZooKeeper can drop connections beyond a number of open handshakes. A few idle connections would then lock out every session.
