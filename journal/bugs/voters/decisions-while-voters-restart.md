# Decisions and erasures got a 503 when a voter restarted

**Found by** the fault checks of 0.2.0: ten of 52,928 requests, during `cluster restart`.

**Cause,** by reading. Each takes several calls to ZooKeeper, and none was repeated when its session lost its voter.

**Fix.** The calls that may take effect twice are repeated for up to 4 s: drawing a ticket, counting a request, and confirming an audit entry.

**Still open.** The transaction that stores the audit entry is not repeated, since that could record one request twice. It would need an id for each entry.

**Test.** The case `decisions-while-voters-restart`. **Cost.** During an outage such a request gets its 503 some seconds later.
