# Refusing in time

## The problem

The independent checker found that an overloaded one-core gateway let requests time out, for minutes at worst, where promise 5
asks for a 429 or a 503 ([bug 16](checks-of-0.1.0.md)). A first remedy (`016a97f`) let 256 queries work at once, and refused those that had waited
for a second. It shed only some.

Reading the path again, we found four ways in which the overload kept itself up.

1. **A late refusal is as slow as an answer.** With 256 at work and a second in line, every request held its connection for seconds. A client
   with 256 connections never made the gateway refuse anything: its further requests waited in its own pool, where no server can see them.
2. **Shard servers did every read**, however old. Their queue had room for 320,000, long after the gateways had given them up.
3. **Every late read was asked for twice.** When all are late, hedging doubles the load.
4. **A body could wait for its parser** until the client had gone, and was then stored, and sent again.

## What we built (`9d4b3bf`)

- 64 queries a core work at once. A burst may wait for a second. But once the first in line has been over 250 ms old for a whole second,
  whoever finds the line that slow is **refused at once** (`Turns`, after CoDel). A limit on the line's length would have been simpler, but no
  length suits both a cold JVM and a warm one, which is ten times as fast.
- A query whose client has hung up is not begun, nor another node's read that has waited for a second, nor a body that has waited for four (429).
- Ten reads earn one hedge, and a hundred can be saved up for the moment when a node is lost.
- A holder that refuses says that it is *busy*. Two holders that fail make a third node fetch the shard; two that are busy must not.

`TurnsTest` simulates twice the load that can be served, on a clock of its own. `QueriesTest` stalls the shards behind a real gateway.

## A gateway among equals

That was not enough for a node that comes back under load. The checker saw it fail half of its queries or more for 60 to 80 s, some by timing out, and a node that became the distributor for 70 s.
Five JVMs start there at once, and the gateway's loop was one thread among their equals.

Now the loop has a niceness of -5 while it takes less than half of a core, and 0 beyond that (`RightOfWay`, `d7ee1be`). A fixed -5 would let a flood of queries starve the node's voter. A cap on the
server's share would refuse queries that could have been answered. Without the privilege to raise a priority, nothing changes.

## Measured

Eight VMs of one core and 4 GiB (AMD EPYC, their network a tunnel on the same core), 2.4 million mentions, `d7ee1be` before its last rebase. The analysts of `coref bench`, driven by a throwaway program,
asked 2,000 queries a second, and a script sent 1,130 mentions a second. One run each. The failures are those at the other nodes.

| | failed queries | worst p99 of 10 s | slowest answer | ingest paused |
| --- | --- | --- | --- | --- |
| a plain node killed, and started 30 s later | 0 | 0.28 s | 0.72 s | at most 3.7 s |
| a plain node paused for 40 s | 0 | 0.39 s | 0.81 s | 3.3 s |

The node that came back took 25 s to listen. It then refused 1,541 queries within one spell of 10 s, **the slowest after 7 s**, and none later. We did not try the distributor's node again.

| 3,000 queries a second at one node, twelve times its share | refused | timed out | slowest 503 | slowest 200 | an epoch every |
| --- | --- | --- | --- | --- | --- |
| on up to 3,000 connections, for 40 s | 62% | 0 | 1.6 s | 2.1 s | 3 s |
| on 256 connections, in four spells of 10 s | 0 | 0 | | 5.7 s | 2 to 5 s |

Both ended as soon as the load did. The second row is a limit of the design: the gateway answered 2,000 a second, each in about an eighth of a second, and the rest waited in the client's pool. To a server that
looks like 256 content clients. Refusing them would fail every test of throughput, so a client with a bounded pool has to bound its own queue.
