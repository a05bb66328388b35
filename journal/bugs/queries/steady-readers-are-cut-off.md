# Clients that read steadily were cut off

**Found by** an independent test of bursts and limits.

**How it showed.** 60 clients each read a page of 4 MB at 2 MB/s. 44 replies broke off, and nobody got a 503.

**Cause.** Once 64 MiB of replies waited, the oldest connections were closed, whether they moved or not.

**Fix.** A reply keeps its share of [the gateway's memory](../../memory-of-requests.md) until it has left, so newcomers are refused instead. It is written in slices, and only a connection that has taken none for five seconds can be closed for memory.

**Test.** The case `steady-readers-are-cut-off`; `RequestMemoryTest.clientsThatDoNotReadKeepTheMemoryOnlyForAWhile`.

**Cost.** A client that stops reading keeps its memory for five seconds.
