# A merge of entities that a salvage had revoked still held two strangers

- **Found by:** an independent test of the salvage.
- **Showed:** The record's files of the epoch that applied a merge were lost. The salvage listed the decision as ended, but the two people stayed one entity in the settled snapshot, and revoking it again changed nothing.
- **Cause:** As [for two mentions](salvage-leaves-a-stranger.md), the salvage rewrote the decision's state and regrouped nothing. The assignments came from the merged entity's row, and no binding was left to name it. Dropping the bindings of a decision whose revocation the salvage had entered regrouped nothing either.
- **Fix:** `FreedEntitySearch` has the salvage's epoch sample the entities of every decision that ends in the repair. It finds them by the ids in the decision, or by the bindings that are dropped.
- **Test:** The case, and `salvage-leaves-half-a-merge` for dropped bindings. The first also held with 300 and 200 mentions on the two sides.
- **Cost:** Three more stages in a salvage, which read the assignments only if such a decision has ended. The part that leaves gets a new id. The merge itself is still given up, and listed, though its mentions survive.

## Keeping the merge

The log has a decision's entities by their ids, and not their mentions. The bindings, and the moves from which they could be made again, are in the lost file. But a snapshot of the decision's own epoch says exactly what the entities had, and a backup or the retention often has it. `RebindFromSnapshotsStage` now binds the mentions from there, and the decision stays in force (`salvage-gives-up-a-backed-up-merge`).

It uses only the snapshots that fill the lost file's holes, which are the last ones before the loss. A decision on an earlier epoch takes its members from such a snapshot's log of moves (`salvage-gives-up-a-late-merge`). The snapshot's assignments alone would also bind the mentions that joined after the analyst looked. The log's rows lie at the start of each bucket, so the snapshot's segments are taken for whole buckets, and a bucket whose log is damaged binds nothing from it. The salvaged record's own log was not used, since its rows may come from another, older snapshot than the assignments.

A decision is still given up and listed if it was made on a later snapshot, which is gone. That has no fix: replaying the log does not give the same entities and ids, since epochs search within time limits.
