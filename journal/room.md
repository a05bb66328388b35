# Room: mentions first

**The problem.** On 128 nodes with 3 million mentions each, [a day arrived during a refit](climbing-the-ladder.md#what-is-not-mended), and its epoch
filled the disks. It was repeated with the same cut, the same slice of the refit and the same compaction. Nothing suggested that it would ever succeed, and promise 5
says that epochs keep coming. Three things drew on the same free disk, each as if it were alone: the gateways, the refit, which looked once before it began, and
compaction, which never looked. And the backlog never shrank below a sixteenth, so ingest alone would have filled a disk in the end.

## What cannot be done afterwards

We first looked for a way out of a full disk, on paper.

| | why not |
| --- | --- |
| Take a smaller cut | Promise 5 fixes what the next snapshot must hold |
| Publish an epoch that only drops the half-built tables | The same: it would be E+2 for some mention |
| Delete those tables before publishing | Servers and tasks open all of a stack, and a new distributor would not know |
| Take the cut in passes | What a pass replaces is freed only after the publication |

So room for what has been acknowledged must never be given to anything else.

## What we built

- **Gateways** acknowledge one mention for each 10 KiB of their disk beyond the last 512 MiB, and then answer 429. That now holds for a single request too, and in `coref serve`.
- **An epoch measures** the disks in its first stage (`MeasureRoom`; that had a stage of its own at first). The distributor's own disk had stood for all. The fullest quarter
  does not count, or one node with a foreign file on its disk would stop compaction everywhere.
- **`Rations`** sets aside the cut's need. The refit's slice may take half of the rest; the other half is for what gateways accept meanwhile. Compaction gets all that is left.
- **A refit waits** without its slice, and keeps the earlier ones up to date. After three minutes in which it would not have fitted even alone, or five failures of one slice, it is given up and its files are freed.
  (We first counted the minutes in which mentions took its room too, and a load on half-empty disks gave its refit up.)
- **A failed attempt** is repeated without the slice and with half the compaction, whatever the cause. We did not try to tell a full disk from other failures: it can arrive as
  too few bookies, a timeout, or an executor that has died.
- **A nearly full cluster compacts** with all the room it has, and goes on doing so in empty epochs until no garbage is left. Otherwise one that refuses mentions would have no epochs, and keep its garbage.

`FullDiskTest` fills a simulated disk during a refit. With the refit made to go on regardless, as it did, both its cases fail ten attempts out of ten for want of space.

## What we got wrong

At first the cut was set aside at the gateways' own rate, and compaction got half of the rest. On four real nodes, gateways then filled the room and left it nothing: from 2.7 million mentions a
node on, the load merged hardly at all, and the garbage took the room that merging needed. Nothing failed, but a disk reached 6.5 GiB. The cut is now counted at the 7 KiB that we measured, so three tenths are always left.

## On real nodes

Four VMs of one core and 8 GiB, 16 shards, one run each.

- **A day during a refit** (`55552a0`; 2.4 million mentions, and a ballast file that left each disk 1,150 MiB). The refit took its first slice. 300,000 mentions then went in, in two epochs and 46 s, while it waited. After three
  minutes without room it was given up, and the snapshot settled. No attempt failed.
- **Ingest until the disks are full** (`7859e8f` with the rations of `b6fdfb9`). From 3.45 to 3.63 million mentions a node the disks had 430 to 1,000 MiB free. Two days of 3% went in, in 230 and 157 s and ever smaller epochs, and no attempt failed.
  The empty epoch that followed wrote 120 MB a node and freed only about 20 more than that: digging out is slow, since a file goes only with the last of its slices.

## A node lost on full disks

Another run found a fourth party. With the disks at 6.6 to 7.0 GiB, one node of eight was killed. Rebuilding its copies took every bookie to its threshold, all turned read-only, and no epoch came again, so nothing was compacted.

A bookie now refuses copies of blobs while it has little room (`RebuildRoom`); the log's are always taken, and come first. We put the rule at the receiver, because the sender knows only its own disk. A fixed threshold would not do, since gateways promise a share of
whatever room there is. So under 3 GiB, rebuilding takes a fifth of the room every three minutes, and never the last 900 MiB of the disk. The copies that a shard's new server fetches stop at 640 MiB. The price: on tight disks blobs stay at two copies for longer, and on full
ones until nodes are added. `coref status` shows how many.

We tried it on the four nodes above, with 1,080 MiB free on each and about 430 to rebuild on each, and killed one. The three others stopped rebuilding at about 800 MiB free and stayed writable, with 437 ledgers short of a copy. Mentions
were still acknowledged and resolved, and no attempt failed. When the ballast was deleted, every copy was back within 70 s. We did not repeat that run without the rule, and only the rule itself has a test (`RebuildRoomTest`).

## Limits

The 10 KiB are an estimate for ordinary mentions: mail, the log, and three copies of what they rewrite. An epoch of a load took 7. A cut that needs far more, on a disk that is nearly full, or a foreign
file that takes the room after the acknowledgement, still stops the epochs until the retention ends or a node is added.
[What was mended later, and what remains](bugs/disks/rebuild-on-a-full-disk.md).
