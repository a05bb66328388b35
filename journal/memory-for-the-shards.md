# Memory for the shards

The mapping, and `ReadAhead` with it, has since given way to [reading by position](reading-by-position.md). The heaps still shrink.

**The problem.** With 2 million mentions on eight nodes of one core and 4 GiB, queries had a p99 of about 200 ms during a day.
With 7 million it was 8.9 s, and 1,214 of 375,298 failed. (`48ef59b`, AMD EPYC VMs, 2,000 queries a second:
`coref bench --url ... --total-cores 8 --mentions 7000000 --days 3`.)

**How we knew.** Each node had 1.5 to 2 GB of segments, and its JVMs left about 1 GB of page cache. `/proc` told the rest:

| node | JVMs and kernel | page cache | the server's major faults | it read |
| --- | --- | --- | --- | --- |
| most | 2.5 to 2.7 GB | 1.0 to 1.2 GB | 2,700 to 5,000 | 3 to 5 GB |
| the distributor's | 3.5 GB | 0.56 GB | 65,000 | 66 GB |

That is a megabyte for each fault. Segments are mapped, and on a miss Linux reads around the page, here up to 2.5 MB.
So each look-up that missed pushed out hundreds of pages that others needed.

Two of our own choices had made the cache that small. We had started the executor with its whole heap, 1.4 GB, because a base
then took 80 CPU-seconds a node in place of 100 (five nodes on one Xeon VM, one run each, other changes in between). And the
distributor still held the 0.9 GB that it had needed to fit a model minutes before.

**The trial.** We set the disks' read-ahead to 32 KB by hand and restarted the servers. In the next day the p99 was 1.3 s, although they
were cold, and nothing failed. The server on the distributor's node read 2.3 GB, most of it to check its files.

**What we built** (`9a2867d`).

- A server tells the kernel that its reads are random (`ReadAhead`). An executor does not: it scans and compacts.
  That went with the mapping itself: [files are now read by position](reading-by-position.md).
- Both heaps shrink. The executor collects when it drops a large epoch's writes, and the distributor once a minute.

After a base of 1 million and three days on five local nodes (a 32-core Xeon VM), an executor now holds 750 MB and the distributor
350. They had been 1,130 to 1,400 and 600 after the same base. The base took 60 CPU-seconds a node, so the fear of a growing heap was not borne out,
though the search had become cheaper meanwhile.

**Not known.** The code has not run on those machines at that size; only the setting by hand has. An export from a cold
server now faults page by page, and we have not timed it. At the target of 3 million mentions a node most look-ups will
miss the cache whatever we do, and the disk's latency will decide.
