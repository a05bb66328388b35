# Slow is a fault too

**The problem.** A distributor or a leader of ZooKeeper with 150 ms of delay or 20% loss kept its post, and the status had no warning. One hung disk stopped all epochs. A paused node stopped a gateway's ingest for over 7 s.

## The design

**Each node judges itself** (`HealthCheck`), and says so in an ephemeral znode. The distributor, the voters and the status read that one small folder. So a node's cost does not grow with the cluster: two connections a second, and twelve while it is in doubt.

A probe only opens a TCP connection, which the peer's kernel answers, and its time is counted in ticks of the prober. So a busy peer, or a prober that has lost its core, cannot look like a slow link. The checker's runs at a load of 70 to 120 on 32 cores named no sound node while a fault was held.

| against false alarms | |
| --- | --- |
| The link has to be bad towards four peers | or else one bad node would mark its neighbours |
| A delay has to show in 23 of 24 probes, and outlast two barriers before shards move | a stage's own mail can fill a tunnel's queue |
| Losses count as separate runs | one outage is no loss rate |
| A report ends with its cause, and the node can then [take its shards back](losing-a-node.md) | each such return makes the distributor wait longer |
| Nothing is done if over a quarter of the nodes report, and no post is given up if most voters do | no other would do better |

We rejected judging by the times of stages or pings at the distributor. They cannot tell a slow link from a heavy task, or the distributor's own link from everybody's.

## Measured

The longest time between two epochs, in seconds, where one usually takes under a second. Five or six nodes on one overloaded machine, with the checker's `delayed-link-of-*`, `lossy-link-of-*` and `hung-disk-of-*`; each figure is one run. "Before" is of 1622d81b, with another recorder and 300,000 mentions against 10,000 now, so compare only the orders of magnitude.

| the node of | 150 ms of delay: before | now | 20% loss: before | now | a hung disk: before | now |
| --- | --- | --- | --- | --- | --- | --- |
| a plain worker | 13, at 300 ms | 9 | 11, at 10% | 3 | 22, until it thawed | 8 |
| the distributor | 25, again and again | 9, 11 | 22, again and again | 14, 8 | 45, in 0.2.0 | 9; 15 once it waited for other nodes' reports |
| ZooKeeper's leader | 22, again and again | 9, 9 | 15, again and again | 5, 14 | not run | 9 |

The status named the node after 3 to 9 s, and it held no post after 4 to 12 s. No query failed at another node, and ingest paused for at most 3.7 s.

## What the first runs showed

- **Leaving the posts was not enough.** With the lossy node left behind, epochs still took 7 to 10 s, most of it outside the stages. We suspected the new distributor's session, which may be at any voter after an election. An impaired voter now hangs up on other nodes' sessions, and in the next run 17 to 20 epochs came in 10 s, as without a fault. That is one run each way.
- **The end of one outage looked like a loss rate,** since lost probes were counted later than quick ones. They now count in the order in which they began.
- Sound nodes were called slow for waiting on the hung node's disk. The stage that writes segments no longer counts against a node.

## The gateway's 7 s

BookKeeper 4.18 reads `startTLSTimeoutSec` and never uses it: the request to start TLS has the timeout of a read, 5 s here and more in a large cluster. A paused bookie's kernel accepts the connection, so a gateway that opened a new stream waited that long. The login now hangs up after 3 s. In four pauses since, ingest waited 1.7 to 2.8 s, though we do not know that any of them hit a handshake. `BookieFaultsTest` forces one.

## What is left

- **The ingest log still uses an impaired bookie.** Under a delay, each read of it costs up to 0.4 s, and a feed's epochs took 1 to 3 s in place of 0.6. Making the bookie read-only would end that, but false reports could then stop all ingest.
- A link that is merely narrow, or drops only large packets, is not found.
- **The thresholds have not met real one-core nodes,** whose tunnel shares the core with the tasks.
