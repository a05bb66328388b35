# TLS between nodes, from the secret

**The problem.** Every port needed the secret, but only Spark's traffic was encrypted. Mentions crossed the wire in the clear to the bookies and from the shard servers,
and the nodes sent a password for Spark's pages in the clear. The docs said to use WireGuard. A trial as a new operator found that this alone bars public records.

## The choices

**Where certificates come from.** An operator already copies one secret to every machine. `DerivedIdentity` turns it into a P-256 key and a self-signed certificate, the same bytes on every node (RFC 6979),
valid from 1970 to 9999. So there is nothing to issue or renew, clocks decide nothing, an old cluster is upgraded by starting it, and a restart on a full disk writes nothing.
The price: a stranger can fetch the certificate and test guesses of the secret offline. An operator's own authority is the other way, and takes the same path from the supervisor's check on.

**TLS proves the server, and the secret still proves the client.** With client certificates in place of the logins, any certificate of an operator's authority would read all data, and Spark's calls do not
support them. So the logins stay inside TLS, and switching it off removes one layer and nothing else.

**No host names are compared.** Spark 4.3.0 gives its TLS engine no host, and it is the part that runs code. Checking them in the other three would only look safer. The authority is the boundary, and the docs say so.

**BoringSSL, not Java's TLS,** wherever Netty is the transport. It was on the class path already. Voters and bookies run without the optimizing compiler, which is where Java's AES instructions are. We did not measure Java's.
ZooKeeper's links between voters have no such choice, and carry little.

**Renewal is a restart.** Of the four parts only ZooKeeper reloads a key. The supervisor checks the operator's files once and keeps a copy, so a half-written renewal harms no running node.

## What went wrong

- **BookKeeper's SASL does not wait for its TLS.** By its source, the client sends its login right behind the request to start TLS, and a bookie serves a client that never asks. `BookieSecurity` mends both.
- **ZooKeeper 3.9 wants a second port for TLS,** and the list of voters names only the plain one. `SecureClientPortConfig` swaps them, so the list that an existing cluster has stored stays valid.
- **Spark's HTTPS for the master's pages** was built first. Spark then still opens a port for HTTP, which redirects. The checker rightly failed that: it answers a stranger, with a 302. It also cost the master
  15.3 and 10.5 ms for a request on a new connection, against 5.7 and 3.7, and every worker without an executor keeps asking. Now a node asks the supervisor beside the master, over our own calls (`SparkPages`).
- `cluster up` went on trusting the old certificate after a change of authority, since it read the node's copy before the supervisor had replaced it. `MainJobTest` found that, and holds it.

## What it costs

Four local nodes, not pinned, on a 32-core AMD EPYC VM that other work kept at a load of 38 to 152. Five pairs of runs in turn, off first in three and on first in two, before the master's pages were relayed.

    ./coref bench --nodes 4 --mentions 400000 --day-mentions 60000 --days 4 --queries 40 --no-verify --seed 1811 --set node-tls=off    # and on; seeds to 1815

| | off | on |
| --- | --- | --- |
| **CPU for a day's mention, µs** | 661, 618, 792, 761, 738 | 632, 629, 672, 563, 798 |
| four days, seconds | 40.7, 40.1, 83.0, 33.5, 41.4 | 34.1, 40.6, 51.7, 37.9, 45.8 |
| CPU for the base, on a cluster just started, seconds | 223, 193, 331, 309, 305 | 274, 226, 364, 275, 368 |
| queries, p50 in ms; none failed | 4.3, 5.3, 6.7, 4.5, 5.1 | 3.9, 5.5, 5.2, 4.0, 6.2 |
| queries, p99 in ms | 19.6, 26.9, 33.1, 15.3, 21.8 | 17.7, 24.4, 28.0, 21.5, 32.3 |

**A day shows no cost,** but these runs differ by a quarter among themselves, so a cost of 10% could hide in them. "Off" is not free either: Spark then encrypts by its older AES-GCM, in Java, and Spark carries most bytes.
The small base took 10 to 23% more CPU in four pairs of five. We take that for JVMs that load and compile more code, and have not checked it.

Single runs on a cluster of three, where each node has all eight processes:

| | off | on |
| --- | --- | --- |
| a node 50 s after `cluster up`: CPU seconds so far | 42.1 | 50.1 |
| and its private memory, MiB | 1,056 | 1,246 |
| a voter's CPU for a status on a new connection, ms (1,000 in a row, twice, warm) | 0.9, 1.0 | 3.0, 3.0 |
| and for a new session, ms (300, twice, warm) | 2.4, 1.7 | 4.6, 6.0 |

**The last two rows are the risk.** When ZooKeeper's leader is lost, every session pays both. Extrapolated to 1,000 nodes with seven sessions each, a voter of one core needs 11 s for its share and not 4, and the shortest
sessions there last 12 s. Expired sessions cost time and no right answer. ZooKeeper builds a TLS context for each connection, which is where we would look first.

**So TLS is on by default:** the main job does not feel it, and a default that protects records is worth a slower start. A cluster of hundreds should read the warning in [deploy.md](../docs/deploy.md#tls-between-nodes).

## How it is tested

`MainJobTest` captures the packets of five nodes from their start until a base and two days are resolved and queried. Every connection between nodes has to open with a handshake, and none of some 200 names may be
found in one. The same names must be found in the clients' plain HTTP, which shows that the capture sees them. With `node-tls=off` it failed, with names in 113 packets of the bookies and 523 of the shard servers. It needs root, and is skipped otherwise. A stranger then tries every port, inside TLS too; `WithoutNodeTlsTest` does so with TLS off.
Last, the cluster comes back under an operator's root, intermediate and five RSA keys, and resolves another day.

The checker found no violation in `checker/test`, or in these faults, which begin on the version before TLS:

    checker/check local --old-coref OLD/coref --seed 1841 --nodes 5 --base 1000 --mentions 30 --queries 25 --export-every 3600 --timeout 600 --kinds \
        upgrade-under-kills,clocks-apart,paused-driver,cut-node-of-zookeeper-leader,block-master,all-disks-full,pause-zookeeper-leader,kill-every-master
