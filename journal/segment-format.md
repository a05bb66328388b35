# Segment files: a format of our own, against RocksDB's and Lucene's

Since this was written, files are [read by position](reading-by-position.md) and not mapped, and are kept in [three copies](three-copies.md), not five.

**The problem.** Nearly all that a stage or a query does with a shard is to read one row by a random
key, through a stack of about ten immutable files. A new mention has about five keys in the key index
alone, and many lookups find nothing. Each byte is kept five times (three bookies, two serving
copies) on a node with 6 GiB for 3 million mentions. And a damaged file must never give a wrong answer.

The design said to try the libraries first. We did it the other way round: the pipeline ran on a
format of our own first, so that the comparison could use real rows.

## The comparison

The rows of a served snapshot of 597,695 generated mentions, each table dealt into eight files of
halving size. CPU time of one thread, best of three passes of 100,000 reads, all in the page cache.
A 32-core Xeon VM at 2.3 GHz, busy with other work (load 40 to 60): repeats differ by up to half.

    coref generate --mentions 1000000 --out corpus
    coref serve --dir served --shards 2     # ingest corpus/base.ndjson; we stopped it after 7 epochs
    java -cp 'store/target/test-classes:cli/target/jars/*' coref.store.segment.SegmentBench served empty

Commit e36c13f has all three formats; it also needs the two libraries on the class path. RocksDB 9.9.3:
ingested table files, mapped, a 10-bit Bloom filter, Zstandard with a dictionary for text, and its own
block size or ours. Lucene 9.12.3: the key as a term, text as a stored field, the rest as doc values.

| table | format | bytes a row | write, ns | hit | hit, ascending | miss |
| --- | --- | --- | --- | --- | --- | --- |
| keys: 3.0 million rows of 12 B | **ours** | 21.5 | 88 | 1,055 | 792 | 412 |
| | RocksDB, 4 KiB blocks | 30.5 | 316 | 6,844 | 5,647 | 5,664 |
| | RocksDB, 512 B blocks | 32.0 | 396 | 4,272 | 3,380 | 4,874 |
| | Lucene | 21.3 | 1,460 | 5,477 | 1,812 | 5,458 |
| entities: 175,000 of 468 B | **ours** | 494 | 664 | 1,155 | 753 | 452 |
| | RocksDB, 4 KiB | 491 | 1,137 | 4,269 | 3,354 | 3,605 |
| | Lucene | 479 | 2,229 | 7,571 | 5,987 | 2,700 |
| mentions: 598,000 of 223 B | **ours** | 107 | 3,733 | 8,564 | 7,337 | 1,044 |
| | RocksDB, 4 KiB | 114 | 3,639 | 15,059 | 6,791 | 3,715 |
| | RocksDB, 2 KiB | 121 | 4,190 | 12,739 | 9,316 | 3,858 |
| | Lucene | 155 | 4,198 | 22,289 | 12,566 | 3,226 |

Ours stays. Its hits on packed rows take a quarter of the time, its misses an eighth, and it is as
small as Lucene's. Two things are not in the table. The same code reads a stage's writes from an array
in the heap, so that a task's rows are one stack. And Lucene checks a file's checksum only on request,
not with each read. Not tried: RocksDB's batched reads, and Lucene's Bloom postings, which would
shorten its misses.

With it, all of the store took 9% of the tasks' CPU while those mentions were loaded (Flight
Recorder, 20,974 samples): reads 4.9%, packing the stages' writes 2.2%, writing segments 0.8%.

## What we got wrong

**Text lost at first**: 22.8 µs a hit, against RocksDB's 13.4 (commit 30b1632). We had guessed that a
new Zstandard context costs about 1 µs. It cost 13. We had also guessed that training a dictionary
would not pay, and used the table's first rows as they were. A throwaway loop over 60,000 mentions:

| block | dictionary | bytes a row | compress, ns a row | a block, new context | kept context |
| --- | --- | --- | --- | --- | --- |
| 2 KiB | the first 64 KiB | 115 | 4,095 | 23.1 µs | 6.9 µs |
| 2 KiB | trained on 1 MiB, in 115 ms | 103 | 1,762 | 22.8 | 6.7 |
| 1 KiB | trained | 108 | 2,413 | 18.7 | 3.6 |
| 512 B | trained | 120 | 2,023 | 13.5 | 1.5 |

Contexts are now kept, and a table of 4 MiB or more trains. Text is read seldom, so blocks stay large.

**A checksum at opening is not enough**, because a mapped file shows later damage at once. A bad filter
is the worst case: it hides a row and lets an older one through. So each filter line carries a check,
and each block's check covers its index entries. `SegmentTest` damages every byte in turn.

**A file that is cut short while mapped** makes HotSpot throw an `InternalError`, not at the read but
some time later. Our first attempts to catch it passed some runs of the test and failed others:
once the code was compiled, the error arrived outside the `try`, and one run hung. `LocalCopy.read` now
provokes it and catches it a frame further out. That relies on how HotSpot behaves. If it ever
escapes, the caller gets an error and still no wrong row. In a stress loop it escaped in 6 JVMs of 6
before the last change, and in none of 6 after.

That left one way out. An estimate of size read the index with no check after it, so nothing provoked
the error, and it struck later. `SegmentFolderTest` now shows that in a hot loop. Every search of the
index is now followed or preceded by a read of the filter, which lies behind it and checks itself.

It escaped again. Files are [no longer mapped](reading-by-position.md), and the figures above are those of the mapped reader.

## Size

At the time the snapshot took 520 bytes a mention. Marking a table as `TEXT` would have saved 43 on
entities, 22 on the lexicon and 12 on profiles, and made a hit 5 to 9 times as slow. We have not done
so. [Disk](disk.md) goes on from here.
