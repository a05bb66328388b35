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

## Fewer expansions

On 32 real nodes the queue still took 15 s a day. To see why, we cut 199 circles with large entities out of 100 million mentions: 525,000 mentions, the largest entity with 38,000. We held 15% back for five days, and ran the search alone.

Those days expanded 1.5 mentions for each new one, and 77% of the marks came from one rule: a new mention was kept out, and shared five nats with a minority of a sub-entity.
Nearly all of those mentions were vague ones of the same party, such as a bare "G Walker" with one town. Among thousands of mentions, some minority always has that town.

| one or two runs each | mentions expanded | a day's mention: µs in the search | B-cubed F1 |
| --- | --- | --- | --- |
| before | 115,000 | 189 to 198 | .9816 |
| cheaper collapsing and splits, as below | 108,000 | 144 | .9823 |
| and lost: the minority has to be a 64th of the sub-entity | 93,000 | 133 | .9823 |
| or lost: the rule is removed | 3,600 | 67 | .9835 |
| or three nats more for each doubling from 128 mentions | 17,000 | 81 | .9836 |
| **or the same, but one nat if the new mention has a birth date or an identifier** | 28,000 | 83 to 91 | .9830 |

The last row also has [the routing by signatures](offers-that-seldom-gain.md). The machine's load varied, so the times are good to a fifth. **These expansions raised the score and lowered F1,** since they set true mentions apart. The rule stays for late evidence, which is mostly a date or an identifier: `LateEvidenceTest` now parts 100 mentions from 2,400.

- Collapsing stops scoring a sub-entity once it cannot be the best.
- An entity with eight conflicts or more is tried for a split when they have grown by a quarter to an eighth, and not at each.
- An expanded mention is summarized once, where it was twice.

**What it costs.** A party hidden in a sub-entity of 10,000 mentions now needs a mention that shares 12 nats with it, or 26 without a date or an identifier. We have not timed this on real nodes.

**Since then,** a snapshot [is not called settled](bugs/accuracy/settled-with-a-false-merge.md) while expansions are queued, and the delays above are shorter. A day now [does its expansions itself](expansions-within-the-rounds.md), and only small epochs queue.
