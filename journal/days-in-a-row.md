# Days in a row

**The problem.** In the testers' report on routine operations, 12 real nodes took 24 days back to back beside a feed. Days 12, 13, 21 and 22 took 122 to 237 s, where the others took about 85, and all mentions were refused for 100 s.

## The method

A throwaway loop ran the real builder, collector and disk budget on one shard of 750,000 generated mentions (seed 8812), which is a quarter of a real node. It took 20 days of 3%, with a feed's epoch between them, and admitted what a gateway would.
The disk and the clock were simulated. **The bytes are counted, and the seconds are a model:** 36 s for a day, 9 s more for each further epoch, and 0.14 s for each MB that the shard merges. Each figure is of one run.

With 1,780 MiB for segments, it split day 7 and stalled on day 8. So did 12 real nodes of 8 GiB with the same generator. With 2,200 MiB it shows the report's pattern, whose register had smaller mentions.
Four local nodes on `bench/small-disks` stalled on day 4, since their fixed parts do not shrink in proportion.

## The cause

1. A day puts its merges off, and a feed never leaves the 50 s without an epoch that they waited for. So the stored bytes grew from 567 to 632 a mention, where 520 are needed.
2. Days began to merge only with 15% of room left, which is about what a day needs to be admitted.
3. **Merging takes room before it frees any.** A file stays until its last slice is merged, and then for 30 s more. So the first merges filled the disk, and the gateways refused everything.
4. That silenced the feed. After 50 s an epoch merged all that it had room for, and 50 s later there was room again.

Our guess had been the ten minutes of retention. Those keep only the record, which days hardly replace.

## What we built

- **Days merge in proportion once they owe enough** (`MergeTiming.PACED`). Each day that has put its merges off raises the free share below which the next one merges by 15%, up to two thirds. They tolerate a third of the usual garbage.
- **A feed's epoch takes a share of the owed merges** every 75 s (`BESIDE_FEED`): up to 8 MiB of each family and shard, as an idle epoch does after 50 s.
- **What merges have just replaced counts as a loan from the rebuild's reserve** (`BorrowedReserve`). Merges could always borrow a quarter of that, but gateways then subtracted it a second time. It is worth two days of growth.

| modelled seconds | before | after |
| --- | --- | --- |
| 2,200 MiB: the median day; the worst of 20 | 36; **158** | 41; **43** |
| all 20 days | 967 | 801 |
| MB merged in all | 304 | 640 |
| 1,780 MiB, days 1 to 6 | 36 each | 36, 36, 39, 40, 41, 57 |
| days 7 to 12 | 52, 165, 140, 52, 219, 356 | 54, 42, 60, 56, 71, 92 |

**What it costs.** A day that merges takes 10 to 20% longer, and twice the bytes are merged in all, since early merges free less. On 8 GiB with 3 million mentions that begins with the third day in a row.
While merges are owed, one of a feed's epochs in 75 s takes some seconds longer.

On 12 real nodes of 8 GiB, an earlier version that merged from the fourth day (`67664fb23`) took 35 to 40 s for each of days 1 to 6. Day 7 took 58 s, and then all mentions were refused for over three minutes. The model had predicted trouble on day 6, and the rule above followed from that.

## What lost

| tried, with 2,300 MiB and days of 63 s | worst day | |
| --- | --- | --- |
| The usual limit to garbage on full disks, 15% | 101 | It merged 23 MB a day, and day 19 did not fit |
| A fixed 5%, or a quarter of the usual limit | 79 | As good as a third, for a tenth more merging |
| A fixed 24 MB for each family, from day 7 | 79 | The most merging, for no more room |
| Always from the fourth day, on 1,780 MiB and with days of 36 s | 82 on day 6 | Too late: the room that merges take at first was no longer there |
| Always from the second day, there | 41 up to day 8 | The best on that disk, but it slows the second day of every dense cluster |

Deleting replaced files sooner than after 30 s would end cursors that the API promises to keep. Lending the third copy to days would give up two nodes' worth of safety for as long as they last.

## What stands in the way

**Twenty days of generated mentions do not fit 8 GiB.** Three copies of 520 bytes and the reserve fill it at 4.15 million mentions, which is day 13. From about day 6, some days are taken in two epochs.
The gateways count 8 KiB for a waiting mention, which is 740 MB for a day and more than the room that is left. Local nodes peaked at about 4.3 KB, but they spill no mail. We did not measure it on real nodes, and so left it.
