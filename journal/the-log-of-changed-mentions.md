# A log of changed mentions

## The problem

A day changed 9,300 rows of a register of 300,000 mentions, and the feed of entities led to 2,892 of them. Of 32 watched people who changed, it named one. So a warehouse had to copy everything, and an analyst had to keep copies and compare.
The cure could take no further stage, at most 2% of a day's CPU, and next to no disk during a first load.

## The design

Each pass already lists the mentions that it has touched, with their old entities. That list is now kept, without any text and without the new entity: a later entry has that, or else the snapshot does.
So a new mention costs its handle, and a purge has nothing to remove. The alternatives below were reasoned about, and not built.

| question | chosen | instead of |
| --- | --- | --- |
| The key of a row | the bucket, and then the epoch. A split divides the log with the shard, and a mention's history is one bucket's rows | *The shard and the epoch:* fewer rows, but a reader must know every earlier number of shards, and a history needs a second table. *The handle:* each request would read 30 days of changes |
| What an entity lost | a second log at the entity's home, with 30 bits of each handle. The mention's shard then says what came of it | *Counts:* they cannot tell a mention that came back from one that was replaced. *Following the feed of entities:* it means listing the members of each entity that gained |
| A first load | is not logged. The changes since epoch 0 are the snapshot itself, and the epochs within a base get a 410 | 36 GB a copy at three billion mentions |
| An old `to` | the newest snapshot stands in while no later epoch has replaced a body | *Reading superseded bodies:* only an admin may see them |
| When rows expire | after 30 further days have begun, as the epochs count them | *By their dates:* one wrong clock would delete the whole log |
| `export --entities` | the client groups the mentions of its slice of entities | *Streaming the stored profiles:* they have three attributes, and under a feed an old epoch loses them after 30 s, since a lease keeps only the record |

The price of the first choice is that any request looks into each bucket of its slice, and that an epoch of under 65,536 changes has about one row for each.

## Measured

All on three cores of a busy machine. The corpus is `coref generate --mentions 600000 --days 10 --seed 913`; a skewed one was not tried.

**A day.** `DayBench` took the ten days of 18,000 mentions, with and without the log in turn.

| | without | with |
| --- | --- | --- |
| CPU seconds of the process | 55.9, 53.8, 57.0 | 55.5, 55.2, 56.8 |
| task time for a new mention of the last seven days, µs | 159, 178, 163 | 171, 171, 170 |
| bytes written for a new mention | 801 | 839 |
| bytes of the snapshot for each mention, afterwards | 548 | 553 |

The means differ by 0.5% and 2.5%, which is less than the runs without it differ among themselves. In a profile the two new steps have 6 of the stages' 1,711 samples; writing their rows is not among those.
At rest the mention log by itself takes 13 bytes for a new mention, and the entity log 11. Almost half of that is the keys and filters of rows with one entry. The entries take 13 bytes together, so that is what an epoch of millions should cost. It was not measured.

**Requests** to `coref serve`, from Python, after one day unless noted.

| | ms, three times |
| --- | --- |
| a watchlist of 1,000 random entities, of which 83 had changed | 121, 35, 42 |
| the 1,000 largest, of which 720 had | 137, 113, 99 |
| the same after ten days | 245, 425, 257 |
| the day's 18,834 changes | 158, 124, 113 |
| an epoch of one change, after ten days | 56, 31, 47 |
| a mention's history | 13, 3, 2 |

The first two were compared with the snapshots, and were exact. `export --from` took 3.6 s, and `--entities` 15 s. The table of all 780,000 mentions now comes from the same stream: 11.7 s where it took 17.5, with the same rows and no copy of the export on the disk. Those are single runs.

**Faults.** A cluster of four nodes took a base of 100,000 mentions from S3, and a million records from Kafka, of which 10,000 were bad. Two nodes, the consumer and the broker were killed, and there were revisions, erasures, a decision, a split and a request for a refit.
No mention was lost or doubled, and the rejects had each bad line once. The first export, after three `MERGE`s in DuckDB, equalled the last. It was one run:

    COREF_STREAM_MENTIONS=1000000 acceptance/test --nodes 4 -k warehouse_follows
