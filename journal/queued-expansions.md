# Expansions wait in a queue

**The problem.** On 32 real nodes, expansions took 10 to 15 s of a day of 88 to 137 s. They sampled 340,000 to 440,000 mentions again for at most 0.24% of the gain, and one task had 7.3 s of CPU while all other nodes waited.
At 1.5 billion mentions they were [the heaviest tasks](the-heaviest-task.md). Nearly every day marks each very large entity, and nearly all of its mentions return. But nothing else lets late evidence part a large false merge.

## The options

| option | |
| --- | --- |
| Drop marks of over 1,024 mentions | A prototype. On the 24 largest circles of 400 million mentions a day took 1.0 to 1.2 s for 2.4 to 4.8, and recall was .97715 for .97725. But such a merge would then never come apart |
| Leave them to the idle search | Not built. That can be switched off, and skips entities of over 4,096 mentions |
| Queue the entity at its home | Not built. Merges and the rule for ids rename it, and every such path would have to carry the queue |
| An epoch of expansions directly after the day | Not built. The next day would wait for it, and for its index, files and publish as well |
| **Queue the mentions' marks where they already are** | Further values of a mark. Erasures, splits and backups treat it as they treat the others, and no format changes |

A pass that attaches writes *queued* marks. They have no effect until `ReleaseExpansionsStage` turns them into ordinary ones, in the task that admits a later epoch's mentions. That epoch needs no further stage.
Marking a mention twice costs nothing, so days in a row share one expansion of each entity. An entity may have had different pages marked on each day. A release takes about 16,384 of its mentions, and leaves the rest queued.

`ExpansionSchedule` releases the queue after 5 s without work, after 2 minutes of a feed, or after 10 minutes of days in a row. Time only decides which epoch does it, as it decides where the log is cut.

**No mention waits for a large expansion.** At 1.5 billion mentions one such task took 32 s of CPU. Our first version could hold up a day or a feed for that long, if it came just after the queue was released.
Now the epoch of a lull yields, as a slice of the idle search does, and the sampler and the collapser stop when their task is abandoned. It [now yields](idle-work-yields.md) while it writes, too. An epoch with mentions releases only a random part of a large expansion, of about 1,024 mentions at most.
If the epoch of a lull fails, an ordinary one takes the queue, so that the rules for failing epochs apply. That one does not yield. We tested the yielding in one process, and not on a cluster.

**From 64 shards on, every expansion is queued.** A small one is little work, but each level adds three to seven stages, and a stage without work took 0.3 s on 500 nodes. A corpus of that size has some to do every day.
Below that, small ones still run at once, so that a small service shows the effect of late evidence in the snapshot that has it.

## What it costs

- **The work is put off, and saved only when days follow each other.** `coref bench` waits for the queue after its last day, and prints its time beside the days'.
- **A settled snapshot may have queued expansions,** as it may have postponed probes. `queued_expansions` shows them.
- **Without a lull, a very large entity is expanded slowly:** a sixteenth of its queued mentions in each two minutes of a feed.
- **Work is thrown away** if mentions come during the epoch of a lull.
- **A rebuild from the record drops the queue,** as it always dropped marks.

The gain on real nodes is the figure at the top. It was not measured apart from the other changes of this release.
