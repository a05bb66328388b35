# Refusing in time

## The problem

The independent checker found that an overloaded one-core gateway let requests time out, for minutes at worst, where promise 5
asks for a 429 or a 503 ([bug 16](../docs/faults.md)). A first remedy (`016a97f`) let 256 queries work at once, and refused those that had waited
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
- A query whose client has hung up is not begun, nor a read that has waited for a second, nor a body that has waited for four (429).
- Ten reads earn one hedge, and a hundred can be saved up for the moment when a node is lost.
- A holder that refuses says that it is *busy*. Two holders that fail make a third node fetch the shard; two that are busy must not.

We did not cap the server's share of its core. The scheduler leaves the executor a part by its niceness, and a cap would refuse queries that could have been answered.

`TurnsTest` simulates twice the load that can be served, on a clock of its own. `QueriesTest` stalls the shards behind a real gateway.
