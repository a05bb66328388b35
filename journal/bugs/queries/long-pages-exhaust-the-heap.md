# Many long pages at once exhausted the heap

**Found by** an independent test of bursts and limits.

**How it showed.** 300 clients asked for the first page of an entity with long mentions. With a heap of 1 GB, about ten of 1,500 requests got a 500 from an OutOfMemoryError.

**Cause.** Queries were admitted by their number, so 256 pages of 4 MiB were made at once, each in several copies.

**Fix.** Whatever a query reads from the shards is charged to [the gateway's memory](../../memory-of-requests.md), and a long answer before it is sent.

**Test.** The case `long-pages-exhaust-the-heap`; `RequestMemoryTest`, `GatewayMemoryTest`.

**Cost.** The shards read a long answer twice. A node makes about six pages of 4 MiB at once, and refuses more.
