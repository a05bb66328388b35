# Sending a day

**The problem.** The benchmark sends a day from warm clients, one on each node. A user runs one `coref ingest --wait`, beside a feed. That checked every line before its first byte, read the file again, and then waited for epochs that it did not need. And among 500 nodes a client's 32 MB took twice as long as among 32.

## The client

1.08 million mentions (340 MB of NDJSON) on a new seed, from two cores to a server that only acknowledges. Seconds from the start to the exit, in three runs in turn. "Before" is `c8126c1ce`. Other jobs shared the cores, so the worse runs are mostly noise.

| input | before | after |
| --- | --- | --- |
| NDJSON | 5.3, 6.4, 7.7 | 4.1, 4.3, 5.6 |
| the same on a quieter machine and another seed, twice | 4.9, 5.0 | 3.4, 3.7 |
| through a pipe | 6.0, 9.4, 12.1 | 4.5, 7.1, 7.5 |
| gzipped | 6.7, 7.1, 8.1 | 4.9, 5.0, 6.3 |
| with `--source` | 11.0, 13.9, 14.4 | 5.6, 6.8, 8.1 |
| filings on one line | 28.8, 29.7, 34.6 | 11.2, 13.6, 13.9 |
| CSV | 38.0, 39.2, 41.6 | 12.1, 12.8, 20.8 |
| Parquet | 35.6, 39.0, 39.1 | 17.1, 19.6, 20.8 |
| one line | 1.4, 1.7, 1.8 | 1.0, 1.4, 1.4 |

We had expected the 25 s that were estimated for plain NDJSON. Real nodes then showed 6 to 7 s for checking and sending, so there was little to gain. Tables were the slow inputs.

| change | what it gains |
| --- | --- |
| `PlainLineParser` reads lines without escapes or nesting, and copies attributes straight into their binary form. Jackson reads all others, and is the oracle of its test | Parsing takes 0.7 s of CPU for 2.2. By itself, 3.8 s for 4.8 to 5.1 on the quieter machine. Gateways and `resolve` parse with it too |
| `LineSpool` keeps what the check has converted | The second reading, which was half of a table's time. It takes temporary disk: the size of the lines, up to a quarter of what is free |
| `OrderedTasks` converts rows and lines on all cores, and takes their results in order | A third of a CSV's conversion moves to the second core, and a fifth of a Parquet file's. Not timed by itself |
| The scan for quotes copies runs of text, and the search for repeated headers compares lengths first | 2.7 s of CPU in each reading of the CSV |
| The HTTP client's thread is stopped before the exit | 0.3 s in each command that uses a service |

**What is left.** Plain NDJSON takes 5.5 s of CPU, so two cores need 2.8 s. Of that the compilers take 1.8, HTTP 1.0, the JVM's start 0.6, and the profile's transliterator 0.4. Parquet's cells become text on the reading thread, since the library's values share buffers that reading changes.

| tried, and not kept | |
| --- | --- |
| Only the quick compiler, or higher thresholds for the other | 4.0 to 4.3 s, against 3.9 to 4.2 |
| Passing plain lines through `OrderedTasks` too | 0.5 s slower |
| Larger buffers in the HTTP client | within the noise |
| Skipping the receipts if the snapshot has no conflict | Only the later receipts show a return to older disks during the sending |

## The gateway

One gateway that took all 1.1 million mentions used 7.4 s of CPU, cold, and beside the load's epochs: parsing and fingerprints 1.4, compiling 1.7, the network 1.3, and zstd 0.8. We did not measure it before the new parser. A client spreads its requests over the URLs that it is given, and learns no others.

A request with a revision still costs one round of the voters. The last ticket has to be read after the request began, and a node of one core parses one request at a time, so there is no other round to share.

## Waiting

Beside a feed, `--wait` [went on for many epochs](bugs/commands/wait-outlasts-its-epoch-beside-a-feed.md). Now a gateway whose barrier is polled writes an epoch's number to ZooKeeper. Up to that epoch none is short, and the first that is no day takes the queued expansions. The number is the newest epoch's plus two, so it lapses by itself. Settling every epoch of a feed would have cost the feeds for which nobody waits.

A barrier also lists how far the unpublished streams reach, if they are at most 100, and is held by the first snapshot whose cut covers them. One sum of their mentions would be shorter, but a cut is not read at one instant, so a larger sum proves nothing. The list counts the feed's mentions too. If one of those comes between the day's last cut and the barrier, one more epoch is waited for.

On three local nodes with 200,000 mentions, beside a feed, `--wait` ended so many epochs after the one that took its mentions:

| mentions sent | 20,000 | 20,000 | 5,000 | 100 | 100 |
| --- | --- | --- | --- | --- | --- |
| 12 shards, before | 1 | 0 | 2 | 3 | 2 |
| after | 0 | 0 | 0 | 1 | 1 |
| 64 shards, before | 3 | 3 | 2 | 0 | 1 |
| after | 0 | 0 | 0 | 0 | 0 |

"After" also has the change by which a large day does its own expansions. One run each. A small file's epoch may begin before its client polls, and then be a short one.

Receipts are looked up four requests at a time. A shard skips from one bucket with a conflict to the next, where it scanned one bucket for each mention.

## Among 500 nodes

A group of entries cost the one writer of positions a call, a part of a transaction, and **a request of its own to read it back**. For a new stream it asked whether the ledger exists, and waited for each answer. With 500 streams a transaction then passed the 0.75 s after which every gateway commits for itself, for ten seconds. A new stream also cost three transactions, and a list of all bookies.

We reproduced that with five voters and bookies on four cores, and 500 appenders in one process, which each committed 16 tiny entries in turn:

| three runs | before | after |
| --- | --- | --- |
| 32 streams, s | 1.0, 0.7, 0.6 | 0.9, 0.7, 0.6 |
| 500 streams, s | 7.7, 4.5, 5.7 | 5.2, 4.5, 3.8 |
| their transactions | 8,171; 1,560; 7,585 | 1,570; 1,569; 1,570 |
| the writer's longest, ms | 747, 279, 552 | 127, 81, 73 |

The writer now reads back 256 at a time, and is waited for up to 3 s in a large cluster. In the rest of that time the four cores also did the work of 500 gateways.

Three more changes were **not timed**, since that probe has few bookies and few bytes. Where a position takes longer than the bookies do, up to four groups share one. From 400 clients on, requests have 2 MiB. And among 32 bookies or more, a new stream neither lists them nor writes a barrier first. No real cluster has yet shown that this was the whole cause.
