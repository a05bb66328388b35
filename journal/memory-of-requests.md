# One budget for the memory of requests

**The problem.** A gateway limited the bytes of bodies, the number of queries, and the bytes of unread replies, each by itself. None of those was what filled the heap: a body of filings [grew 15 times](bugs/queries/one-request-of-filings-ends-the-server.md), and a query [read 200 MB](bugs/queries/watchlists-end-the-server.md) for a reply of 335 kB.

**The choice.** `GatewayMemory` is one budget, 128 MiB on a node. It is charged where bytes enter, and not route by route:

| where | what is charged |
| --- | --- |
| `RequestBodyReceiver` | A body as it arrives: once for mentions, and four times for one that is kept parsed. Twice what mentions expand to beyond that |
| `ShardClient` | Four times what a query reads. A shard sends only the size of a long answer, until that has been accepted |
| `ResponseSender` | The reply, in place of the rest, until it has left |

The factors were counted from the copies in the code, and not measured. A refused request gives back all that it holds in the same step, so that those which grow beside it can finish. A caller leaves a quarter of what it holds to the others, and small requests have a reserve. One body at a time may expand beyond the budget. Without that, the bodies that waited for a parser left no room for any to expand, and as few as 1 of 200 got through.

Scoring runs four at a time on summaries of bounded size, and a stream holds one chunk of 128 KiB. Only their replies are charged.

| option | why it lost |
| --- | --- |
| Reserve each route's worst case | Any page may have 4 MiB, and nearly all have 20 kB. A node would answer six queries at a time |
| Charge a shard's answer when it arrives | 256 answers of 1 MiB can be on their way by then |
| Let a request wait for memory | It would hold its place among the queries meanwhile, and keep the small ones waiting |
| A larger heap | It only moves the burst that ends the server |

These were judged by reading; none was built.

The case `burst-on-each-route` sends 200 requests at once to each route that takes or gives much.

**The cost.** An answer of over about 200 kB is read twice by its shards. A read's format on the wire has changed, so the nodes' greeting is now `coref/3`.
