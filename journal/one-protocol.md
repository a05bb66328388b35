# One protocol between nodes

**The problem.** A review of the code found two protocols of our own, each with its own proof of the secret. Shard servers were called on
Vert.x, over one lasting connection. Supervisors and voters told their status on blocking sockets, with a connection and a thread for each question.
Nobody had written down a reason for two, and encryption would have had to be added to both.

| option | |
| --- | --- |
| Keep the blocking one | A query would pay for a connection and a thread. Not built |
| One format on the wire, spoken by a blocking and by an asynchronous end | As much code as before. Not built |
| HTTP for both | Queries [count their packets](packets-for-each-query.md), and the calls already gather theirs into one write. Not built |
| **The shard servers' calls, with one more method, `STATUS`** | Chosen. The path of a query is the same code, moved from `server` to `cluster/rpc` |

Elections rest on two properties of a status, and `StatusClientTest` holds both. It is made after its question arrives, so a lasting connection
brings no old answer. And a process that is silent for a second has none. That also closes the connection, so that TCP's backing off after a split
delays no later question. An unused connection closes after five seconds, since every process of every node asks the five voters now and then.

## What it costs

All on one 32-core AMD EPYC VM that other work kept at a load of 60 to 120, so only large differences mean anything. "Before" is `cffe9b89` with the renames that followed it. "After" adds this change and [TLS](tls-between-nodes.md), switched off.

    ./coref bench --nodes 4 --mentions 400000 --day-mentions 60000 --days 4 --queries 40 --seed 1811 --no-verify    # seeds to 1813

| | before | after |
| --- | --- | --- |
| queries, p50 in ms, three runs each in turn | 4.6, 4.5, 7.5 | 4.3, 5.3, 6.7 |
| queries, p99 in ms | 22.9, 18.7, 37.5 | 19.6, 26.9, 33.1 |
| CPU for a day's mention, µs | 647, 633, 732 | 661, 618, 792 |
| a voter's node, 50 s after `cluster up --nodes 3`: CPU seconds so far, and private memory in MiB (one run) | 39.3, 991 | 42.1, 1,056 |
| a voter's CPU for a status on a new connection, ms (1,000 in a row, warm) | 0.26, 0.27 | 0.92, 1.01 |

Queries show no difference beyond the noise. **The price is Vert.x in every process,** about 65 MiB on a voter's node, and a dearer first question.
When ZooKeeper's leader is lost, every session asks one and then connects, which costs the voter 1.8 ms more. So that rush is about a third dearer than it was.

We expected to delete some 170 lines and deleted 21: the typed client and the server of the status remain, as thin layers.
