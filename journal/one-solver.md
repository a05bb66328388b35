# One solver for all decisions

**The problem.** Decisions on two mentions had a solver that depended on the decisions alone. Merges were mended afterwards, by size or by gain, and their status was kept fresh by wake-ups.
Testers found seven wrong answers that came from this. A random test was written first, and none of its 14 histories that ran to a verdict passed.

**The rule.** Every `different` holds. Each `same`, the oldest first, joins all that no `different` keeps apart. The tests do not repeat the solver. They check that two mentions of a `same` are apart
only if a `different` lies between what it and older decisions have joined to them.

## Options

Only the last was built.

- *Mend each case:* gather into a second entity, wake more often, take mentions back by age. Each report had such a fix, and the outcome would still have depended on history.
- *Treat a merge as pairs.* A merge may bind millions of mentions, and all pairs lie on one shard.
- *Keep an index of each merge's classes at the decision store.* That would spare the scans below, but every revision, erasure and salvage would have to keep it right.
- *Count the classes whenever they are needed.* A class is the mentions of one type with the same bindings, so a merge of two million mentions is two nodes.

## What follows from that

**A batch grows until it is closed.** Only the mentions' shards know which merges overlap. Each widening takes three stages, so after eight the batch takes in all decisions on entities.
An overruled `same` leaves nothing at its mentions' shards, so the mentions of all of those are looked up too.

**The sampler needed no change.** Two groups that share a merge always have a `different` between them. So once each group is in one entity, the old rule, that no move divides a merge's mentions, keeps just the groups whole.

**`in_force` is read from the assignment,** when a last check finds nothing to move. So it is also true to the snapshot if a mention is quarantined, or if the heap cannot hold the merge.

**Ties.** A `different` on two mentions of a merge does not say which is to leave. Choosing by id would put out the good filing half of the time. If the decisions treat the two alike, the same ones hold either way, so
the evidence chooses. That is why `RegroupConstrainedStage` still takes bound mentions back by their gain. We had meant to delete that.

**Outsiders are moved afterwards.** A group may be gathered into an entity that holds a mention from which it is different. The next check takes that mention into the batch, and the smaller group leaves.
Following every `different` from the start would make one batch of thousands of unrelated chains.

## Cost

Two entities of a million alike mentions each, in `coref serve --threads 3 --shards 16` with a heap of 400 MB. One run each, in seconds until a settled snapshot, on a machine that was overloaded by other work.
Both versions gave the same entities, and neither ran out of memory.

| | before | now |
| --- | --- | --- |
| merge them | 8.9 | 16.0 |
| revise one bound mention | 0.8 | 5.5 |
| a `different` on two of their mentions | 0.6 | 5.5 |
| revoke the merge | 4.4 | 7.4 |

The bound mentions are now counted at least twice in such an epoch, and by class.
