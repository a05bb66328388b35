# Compaction: tiers, a slice at a time, inside the epoch

The budget, the sizes of files and what retention keeps have changed since, with tables in families:
see [disk](disk.md), [patches](patches.md) and [fewer bytes a day](fewer-bytes-a-day.md). The figures are those of the first design, but for the last section.

**The problem.** Every epoch adds a file to every shard, from 300 KB when ingest is paced to over
100 MB in a load. Without merging, reads slow down and overwritten entities fill the disk. But each byte
that a merge writes goes to three bookies and stays for the ten minutes of retention, a one-core node
has no idle core to merge on, and no room for a second copy of a shard.

**The design.** The epoch's last stage merges, within a budget counted in bytes, so that it stays a
pure function that Spark may run twice. A manifest entry names a file *and a range of keys*, so a
merge can replace a sixteenth of a large file and leave the rest. Small files are merged into the
epoch's own delta: a small epoch makes one ledger. Garbage is estimated by merging a few KB of each
slice, which is a fair sample because keys are hashes. Merging in the background was set aside on
paper: it uses the same core, and needs a second way to publish.

## How eagerly

A layer is merged once those above it are *ratio* times its size; a low ratio is much like levelled
compaction. Slices are merged in full while more than *garbage* of the bytes is of no use.

    java -cp 'distributor/target/test-classes:store/target/test-classes:cli/target/jars/*' coref.distributor.CompactionBench empty RATIO GARBAGE 1

This is the real code on synthetic rows, at a sixteenth of the size: a base of 3 million mentions in 15
epochs, ten days of 3%, and 2,000 paced epochs of 750. The figures are counts, and the same on any
machine. *Written* is all bytes written over the bytes that the epochs changed. *Space* is the newest
snapshot's files over its live rows, at the worst moment.

| ratio | garbage | written: base | days | paced | depth, paced: mean (most) | space |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 1/3 | 2.6 | 2.8 | 14.1 | 4.4 (9) | 1.30 |
| 1 | 1/3 | 2.1 | 2.4 | 7.8 | 6.8 (12) | 1.42 |
| 2.5 | 1/3, 1/2 or no limit | 1.6 | 2.1 | 6.6 | 9.1 (16) | 1.47 |
| **2.5** | **1/4** | 1.7 | 2.9 | 5.7 | 9.2 (15) | 1.37 |
| 2.5 | 1/5 | 1.9 | 3.1 | 6.1 | 9.1 (16) | 1.34 |
| 5 | 1/3 | 1.3 | 2.4 | 5.2 | 12.2 (22) | 1.55 |

A layer costs a read about 50 ns ([segment-format](segment-format.md)), so depth is cheap and tiers
win. We took a quarter for garbage because the disk is the tighter limit. It makes the ten days write
more, which is on the clock; a third is the setting to try if that shows in a profile.

## What failed

- At first, full merges for garbage took the whole budget while they lasted, and the other slices got
  none. The test of pure churn found 14 layers or more. The two kinds now have a budget each.
- We expected a small epoch to stall less if it merged fewer neighbouring slices at once. With four
  shards a node (last argument 4), the largest paced epoch went from 33 to 29 MB a shard. Not kept.

## Limits

- The smallest step is a sixteenth of a shard. The worst paced epoch wrote 128 MB on one shard of 3
  million mentions (scaled up from the small run), and 33 MB on each of four. Peak space with four is 1.7.
- *Space* leaves out what retention keeps: everything replaced in the last ten minutes, three times.
  In a fast load that can exceed the live data. Shorten the retention for it.
- An idle service publishes no epochs, and so does not compact. The garbage of a refit waits for the
  next mentions.
- A shard's stack takes up to 1.1 KB of the manifest, so 1,000 shards make about 1 MB (extrapolated).

## Merges that take in the delta

On real nodes, writing took a third of an epoch, and the disk held 630 bytes a mention for 430 of live rows. So we recorded what
each stage wrote on a shard of 600,000 real mentions (`DayBench`: twelve epochs of a base, a refit, ten days), and replayed that through the
compactor with a throwaway loop. Bytes a mention of one copy; the days are the last eight epochs. *Peak* is the old snapshot plus all that the epoch writes.

| | garbage | written: base | days | at rest | peak |
| --- | --- | --- | --- | --- | --- |
| as it was | 1/4 | 1,952 | 4,605 | 590 | 716 |
| merges ordered by the disk that they free | 1/4 | 1,926 | 4,370 | 589 | 718 |
| and they take in the delta | 1/4 | 1,428 | 3,590 | 557 | 693 |
| and the record is merged a third as eagerly | 1/4 | 1,428 | 3,393 | 553 | 683 |
| the same | 0.4 | 1,384 | 2,929 | 603 | 728 |
| the same | 0.18 | 1,541 | 3,889 | 529 | 670 |
| the same | 0.12 | 1,568 | 3,978 | 522 | 638 |

We took 0.15 (`4e1fda1`), between the last two rows. Under 0.18 the budget decides, and not this limit.

**Our wrong guess** was the first change. A listing of the stack showed files of which only half still counted, an eighth of the bytes, so we made merges finish one
file before the next. It freed nothing, and saved 5% of the writing. The arithmetic then showed what was wrong: a merge left out its own epoch's delta, so
its output was an eighth garbage on the day that it was written, and those keys were written twice. Small epochs still keep their delta whole, so that
it stays one file that the next can absorb.

**Training dictionaries** was a third of the stage's CPU, since each file of text trained its own. They now borrow one, and the
stage fell from 57 to 42 µs a new mention in one process.

**Set aside on paper.** Letting garbage grow while the disk has room (the row with 0.4) would only flatter small benchmarks: at the target's size there is no room.
