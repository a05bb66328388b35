# Reading segments by position, not through a mapping

**The problem.** A test cuts a segment's file short under its readers, and expects the file to be fetched again. It passed
for us and failed on an idle machine: `InternalError: a fault occurred in a recent unsafe memory access operation`. HotSpot
throws that some time after a mapped page could not be read, wherever the thread then is. We had twice moved the
`catch` and added reads to provoke the error ([segment-format](segment-format.md)). No placing of a `catch` can be right.

Mapping had cost us twice more. The kernel read a megabyte around each fault, which took `madvise` through JNA to stop
([memory-for-the-shards](memory-for-the-shards.md)). And a deleted file kept its room until we unmapped it through `Unsafe`,
after which a late read would have crashed the JVM.

## The options

| | |
| --- | --- |
| `FileChannel.read` by position | An interrupt closes the channel for every reader, and Spark interrupts each task that loses to its backup. A file that was deleted meanwhile cannot be opened again |
| `RandomAccessFile` under a lock | Two system calls a read, and one reader that waits for the disk holds up the file's others |
| **`AsynchronousFileChannel`, run on the caller's thread** | One `pread`, no lock, deaf to interrupts |

Only the last was built (`3ee599f`). Indexes and filters, 3% of the bytes, moved to the heap, where each is checked once; the
checks inside each filter line went. They are held softly, so a heap need not grow with its shards. Blocks doubled to 1 KiB, to
halve the index. A file can now be closed under its readers, which later let [the bookie's copy](three-copies.md) take a fetched one's place.

## What it costs

Ten days of 3% on two shards of 600,000 mentions, in one process, all in the page cache. A 32-core Xeon VM at 2.3 GHz, shared
with other work; CPU time from async-profiler, one run each:

    coref generate --mentions 1200000 --out corpus
    cp='distributor/target/test-classes:store/target/test-classes:cli/target/jars/*'
    java -cp "$cp" coref.distributor.DayBench store 100000 corpus/base.ndjson
    java -cp "$cp" coref.distributor.DayBench store 200000 corpus/day{1..10}.ndjson

| µs a new mention | all tasks | in reads of files |
| --- | --- | --- |
| a read for each lookup | 410 | 40 |
| each table keeps its last block | | 28 |

Stages look keys up in ascending order, which is why one block is cache enough. We did not run the mapped reader on these days. It
had to copy each block too, so the price of the change is less than these 7%.

On a one-core VM that held 2.8 million mentions and took 400 queries a second, the server made 17,000 reads a second. About 550 of them went to
the disk, for 6.5 KB each, where a fault had read a megabyte.

## Does it hold

`SegmentFolderTest`, with the failing test unchanged, passed 36 times of 36 in twelve JVMs on two cores: on JDK 17 and 25, alone and beside three
threads that allocate without pause. A sibling test demanded that an estimate of size fetch the file. An estimate no longer reads the file, so the test now demands
the same estimate, then every row, and the same number of fetches.

## Warming files lost

At 2.5 million mentions a node, a search makes about 75 reads, and a third of them miss a cold page cache. On such a VM, 40,000 random reads of 200 MB took 2.0 s of CPU
from cold, and 0.5 s if a file was read whole after its 64th miss. So we built that (`a50da67`), and gave it to two of five nodes that held 3 million mentions each, under 500 queries a second
while a day came in. Their servers read 90 to 400 MB every ten seconds and did not stop; the others mostly 25 to 50. They used no less CPU. We had assumed that what queries read fits the cache, and beside an
epoch it seems not to. We took it out (`54a39b4`). Fewer reads would help: most are scans of the lexicon through each layer, which no filter can skip.
