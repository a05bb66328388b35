# Where a node's disk goes

This is the first of two entries, and its figures are those of five copies. [Three copies](three-copies.md) later met the target, only just.
[Patches](patches.md) and [room](room.md) came after both.
The two programs that it replays with are in `74c4460`.

**The target** is 3 million mentions in 6 GiB, all included: 2,150 bytes a mention, for five copies.
**It was missed.** In a replay, the segments of such a node take about 7 GiB at rest and 9.5 to 11 at
the peaks. We expect a disk of 8 GiB to hold 2 million, and have not tried that on real nodes. Before
this work, those filled theirs at 1.1 million.

Hardware: a 32-core Xeon VM at 2.3 GHz, shared with other work. Most figures are counts of bytes.

## The problem was not the rows

We had known that a snapshot takes about 500 bytes a mention, and set out to shrink rows. Then we
watched a cluster load a million mentions, in epochs small enough to be as many as in a real load:

    coref generate --mentions 1000000 --out corpus
    coref cluster up --nodes 5 --dir c --port 11000 --cores 1 --set backlog=4000
    coref ingest corpus/base.ndjson --url http://127.0.0.1:11000 --wait
    du -smc c/*/segments; du -smc c/*/bookie/ledgers; ...     # every 5 s

| MiB on all five nodes | all | local copies | bookies | journals | shuffle, at most |
| --- | --- | --- | --- | --- | --- |
| before (c590914), when settled | 16,910 | 5,848 | 10,870 | 114 | 553 |
| after (7e1693b), when settled | 6,009 | 1,976 | 3,891 | 64 | 1,228 |
| a minute later | 4,637 | 1,320 | 3,174 | 64 | |
| after the retention | 3,985 | 1,320 | 2,516 | 64 | |

Five copies of the live rows are 2,300 MiB. The rest was what epochs had replaced: an entity's row is
rewritten whenever it gains a mention, so a load writes four times what it keeps. Bookies kept that
for ten minutes, and nodes for two. This load lasts three minutes and a real one twenty, so the table
overstates what waiting costs. Nor is all of the gain ours: the later build made 14 epochs where the
earlier made 28, and refitted a smaller corpus.

At rest that is still 3.9 GiB for a million, of which about 0.5 GiB is fixed. A local copy has 690 bytes a
mention, half as much again as its live rows, where the replay below has a quarter more. These shards
are a fifteenth of the target's size; we have not established that this is the reason.

## What we changed

**Families of tables in files of their own.** Of an old epoch, the contract needs only what an export
reads: mentions and assignments, a quarter of the bytes, and hardly ever rewritten. Those stay for the
retention. The rest of an old epoch stays for 30 seconds, and longer only within 16 MiB a shard. A refit
now drops the old generation's files; before, a snapshot that had just been refitted took 935 bytes a
mention for 480 of rows, and stayed so while the service was idle. The price: a small epoch makes three
ledgers a shard in place of one, and under heavy ingest a cursor may be refused after 30 seconds.

**Bookies hold compressed blobs.** Their three copies are only read whole, so they can have the
compression that point reads could not afford. It costs about 5 µs for each KB written.

**The shard server deletes its outdated copies** after 30 seconds. A shorter sweep for all processes
would have let an executor delete a whole node's files while its server restarts.

**Short ids and index keys.** An entity id has 34 bits unless its bucket is crowded, and a key of the
index 40. At 3 billion mentions about 1% of new keys will meet a stranger's (extrapolated), which costs
a comparison. F1 on the million above was 0.954.

| bytes a mention | before: a million | after: 750,000 | after, on a bookie |
| --- | --- | --- | --- |
| text | 107 | 107 | 106 |
| assignments | 19 | 16 | 14 |
| entities and pages | 161 | 143 | 101 |
| key index | 63 | 39 | 36 |
| profiles, namesakes, branches | 78 | 81 | 62 |
| lexicon | 52 | 53 | 24 |
| all | 480 | 438 | 344 |

Entities shrank by others' work: sealing from 20 parts on, and the model's changes.

**Nothing may fill a disk for good.** The backlog that gateways take shrinks with their free disk, to a
sixteenth. A refit that has no room does not begin, since it could neither end nor be undone. Both
rules have unit tests, and neither has met a really full disk yet.

## Compaction, on real rows

`RecordWrites` resolves one shard of the target's size and saves each epoch's writes. `DiskBench`
replays them through the real compactor and collector, and adds up four such shards. It leaves out
shuffle files (4 KB a mention of the epoch), 0.2 GiB of journals and indexes, and the holes in bookies'
files (up to 15%). It does not shrink epochs as the disk fills. By the end the node has 3.4 million mentions.

    cp='distributor/target/test-classes:store/target/test-classes:cli/target/jars/*'
    java -cp "$cp" coref.store.epoch.RecordWrites corpus/base.ndjson writes empty
    java -cp "$cp" coref.store.epoch.DiskBench writes empty2 2 8 2.5 0.25

The budget is a constant in `Compactor`. *GiB* is the peak, and then at rest.

| file, MiB | ratio, garbage | budget | GiB: base | refit | 3 days | paced | written a mention: base, days, paced | largest paced epoch |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 48 (as it was) | 2.5, 1/4 | 3, or one merge | 11.6 | 11.4, 6.2 | 8.8, 7.9 | 10.6, 7.1 | 2.3, 2.7, 17.6 KB | 41 MB |
| **8** | **2.5, 1/4** | **2, by chance** | 9.5 | 11.0, 7.1 | 10.3, 7.8 | 8.9, 7.7 | 1.9, 4.4, 12.1 | 15 |
| 4 | 5, 1/5 | 2 | 9.8 | 10.2, 7.0 | 10.4, 7.7 | 8.7, 7.8 | 2.2, 4.6, 12.3 | 13 |
| 4 | 5, 1/5 | 0.5 | 10.5 | 12.2, 8.0 | 10.6, 9.6 | 10.5, 9.2 | 1.4, 3.0, 10.2 | 20 |
| 48 | 5, 1/4 | 1 | 11.2 | 13.4, 8.4 | 12.1, 10.5 | 12.6, 9.1 | 1.5, 3.8, 9.7 | 36 |
| 24 | 3, 0.4 | 2 | 10.5 | 12.3, 8.0 | 12.9, 8.8 | 10.3, 9.3 | 1.7, 4.6, 9.2 | 13 |

No setting is a clear winner. Ours has the lower peak in a load and in paced ingest, and **writes more in
those three days** than the old one, which had happened to start them with no garbage. Three days are too few
to tell whether that lasts. We chose it for the paced epochs: on real nodes all shards merged in the
same epoch, and freshness suffered. Now a merge that an epoch cannot afford is drawn by chance, from a
hash of the epoch and the shard. With chance alone, the test of pure churn found 14 layers or more, so a
merge of seven is made regardless. Files of 4 MiB gain little for 160 segments a shard, which every
query carries; we have about 100.

## What lost

- **Lazy compaction while the disk has room.** We wrote it, to spare the catch-up. Its setting, the
  last row, wrote no less in the days, so it was never committed.
- **Compressing the local copies too** would save about 80 bytes on two copies, 9% of the whole, for
  reads that take 5 to 9 times as long ([segment-format](segment-format.md)).
- On paper only. *Short handles*: 2%, and code relies on their low bits. *Mentions as references into
  their entity's sum*: about 5%, since the bookies' compression finds most of those repeats already.

## What is left

With no garbage at all, 2 × 438 + 3 × 344 bytes make 5.3 GiB. A 3% day rewrites about a seventh of the
entities' bytes, so there always is garbage. No tuning closes that gap. Two designs might:
erasure coding in place of three copies (1.5 times the bytes for the same two losses), and writing an
entity's new mentions without its old ones. The first replaces BookKeeper's rebuilding with our own, and
we would not do that without time to test it. A refit of a full node needs a generation's room as well.
Larger corpora have smaller entities, and so more bytes a mention than these figures.
