# Erasure: a tombstone, and a purge that is the one rebuild

**A purge [now goes in steps](bugs/erasure/purge-holds-epochs.md), between the epochs.**

A court can order a mention removed, and coref could not do it. An operator who tried the nearest thing, a revision named `REDACTED`, still found the old address in the log,
a segment and a blob, and `/v1/conflicts` went on serving the old name. Everything was built on "nothing is ever deleted". [What it does now](../docs/erasure.md).

## Out of the answers

An erasure has to be as durable and as fresh as a mention, so it goes through the log. It *is* a mention there, one with an empty name, like a tombstone in Kafka. Passes, bisection and the restore
then needed no third kind of item.

Three places to take the mention out were considered, and only the last was built.

| | why not |
| --- | --- |
| Revise it to a placeholder, as the quarantine does, and delete that | In an entity of two, the placeholder may inherit the id. The feed would list a split and a new entity |
| At admission, with the revisions | Every stage of the search, the quarantine and a refit that runs at once would meet a mention with no row |
| **After the search, as decisions are enforced** | It costs an epoch that has erasures one more round, and any other nothing |

Two things were not foreseen. A handle is the hash of an id or the next free key, so deleting a row would break the chain of an id that collides with it: the erased id keeps its handle.
And an entity without mentions left no row, so its id could have been given to a stranger: it now redirects to itself.

An unknown id gets a 404, since a typing mistake would otherwise look like an order carried out. But a mention that was just acknowledged is in no snapshot either, so the gateway first waits for the mentions in the log.

## Off the disks

| where a mention's bytes, or hashes of its values, are | what removes them |
| --- | --- |
| Record segments, beneath tombstones. Dictionaries, which later files borrow | rewriting the record, with the salvage's code |
| Summaries, blocking keys, profiles, the lexicon and the term index, which are append-only | the rebuild |
| The model's word counts and vocabulary | the rebuild's fit |
| The sketches that find common values; the keys of unfinished searches | left out of the rewrite |
| Retained epochs, the log | the collector, told not to wait |
| Bookies' journals and entry logs, cached segments, shuffle files; a node that was away | each node, by itself |

The alternative was to rewrite only the files that hold the mention. That needs a delete for each append-only table, the lineage of every dictionary, and a way to subtract from a model. Each new table would have
to know of erasure, and forgetting one would be silent. The rebuild gives one rule that can be checked without reading a file: **no blob older than the purge's epoch is needed.** A table that someone adds to
a derived family is purged for free. The price is below. The alternative was not built, so we have no figure for it.

- **BookKeeper** deletes a journal or an entry log only once it is full, and compacts only above a fixed share of garbage. A restart begins new files, but stops ingest on three nodes. Zeroing dead entries
  in place would depend on its private format. So the node writes 36 MiB of zeros to a ledger that does not exist, and has its old entry logs report a usage of zero.
- **Zero has to be true.** Each disk keeps the number of its last purge, and tells ZooKeeper before its bookie starts. The list of members would not do: a node leaves it after 30 seconds away, and its disk does not.
  A gateway counts an erasure in ZooKeeper before it acknowledges it, or the status would say 0 until the next epoch.
- **A task that wakes from a pause** could store an old segment on a bookie that has confirmed. Bookies refuse blobs of purged epochs, and a purge is only ever the first attempt at its epoch.
  The count of failed attempts was at first taken to show that, but it leaves out idle slices. So a purge now begins only straight after an epoch of the same distributor.
- **A fit that was running** beside the epochs has its sample in memory, and would have brought the mention back at the next refit. It is dropped.

## How it is tested

`DecodedFiles` reads every file of a folder, and decodes each segment in it row by row, and each Zstandard, gzip and LZ4 frame. `PurgeTest` first requires that it finds a planted word in the log, a dictionary and six tables,
and then nowhere. A model holds only hashes, so it is compared, byte by byte, with that of a service that never had the mention. `MainJobTest` does the search on five nodes, one of which is dead during the purge, and returns after it.
`DecisionsTest` recomputes every score while erasures meet decisions, revisions and a refit in slices.

## What it costs

`bench/erasure DIR serve 1000000` and `bench/erasure DIR cluster 200000`, once each, on a machine of 32 cores that other jobs kept at a load of about 100. Take the ratios, not the times.

| | `serve`, 1,000,000 mentions | three local nodes of one core, 200,000 |
| --- | --- | --- |
| Loading them | 65 s | 97 s, with cold JVMs |
| An erasure, until its id answers 410 (five) | 0.3 to 0.5 s | 4.1 to 5.6 s |
| A purge, until its epoch. **No other epoch is published meanwhile** | 41 s | 26 s |
| Then, until nothing is pending | 6 s | 12 s |
| Mentions whose entity id is the same afterwards | all but one | all |

So a purge costs most of a load, whether it is for one erasure or for thousands, and needs the disk twice. With the default deadline that is at most once in 15 days. For billions of mentions it would hold up the epochs
for up to an hour (extrapolated from the target for a load). [Since then](bugs/erasure/purge-holds-epochs.md) a purge goes slice by slice beside the epochs.

**When nothing is erased,** an epoch runs no further stage, and makes one more look-up for each new mention, in a table that has no rows. `74830582` and its parent ran side by side on the same loaded machine, as
`coref serve --threads 2 --idle-search off`, with `coref ingest --wait` for each file of `coref generate --mentions 400000 --days 8 --day-mentions 12000 --seed 1819`. The difference is within the noise:

| CPU seconds of the service, four runs | before | after |
| --- | --- | --- |
| days 3 to 8 | 23.8, 20.8, 21.7, 16.0 | 22.4, 21.7, 21.4, 16.4 |
| the load and all days | 127, 122, 120, 69 | 126, 122, 118, 77 |

It was not timed on a cluster. There each node also asks ZooKeeper twice in two seconds (in 32, on the largest) whether it has a purge to do.

**Still open.** A salvage that loses an erasure, and not the older body beneath it, brings the mention back. The checker found that the salvage's total then understates the loss by as many (seed 1845: 1,987 gone, 10 back, 1,977 reported).
No other table knows which they were, so we changed the documentation, which had called the total exact. The audit trail has the ids, but also those of requests that then failed, and a salvage must not erase
those by itself. Keeping each erased id on a second shard would mend both.

A bookie refuses a late blob by the epoch in its id. A stream's id is random, so it cannot refuse a late append to a stream that a purge has deleted ([the limit](../docs/erasure.md#what-remains)).
Fencing would not last, since a bookie forgets a deleted ledger's fence. Putting the number of the last purge into a stream's id would mend it.

On a service that is never idle, a mistyped id gets a 503 for ever and not a 404, since each request waits anew for the mentions before it. (Since [mended](bugs/erasure/erasing-a-waiting-mention.md).)
