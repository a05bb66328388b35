# A salvaged older body took a stranger's entity id

**Found by** the testers' report on the fixes of rights and erasure.

**How it showed.** Twenty rows were corrected to strangers, whose entity ids were saved. One segment was lost, with no backup. After the salvage, 10 of the 20 ids, all of that shard, opened the earlier person. The list had `maybe-older` for the rows, and none of the entity ids.

**Cause.** The repair takes a mention's entity from the entity's row, which outlasts the mention's own rows, and never looked at the body.

**Fix.** That row also has the summary of the lost body. If a mention's surviving assignment names another entity, or a conflict stands in for it, `ReplacedBodyCheck` scores the surviving body against that summary. One that does not fit gets a new entity, and the list has both ids. Counting every lost move as a correction would have needed no model, but most moves are merges, whose ids have to stay.

**What is left.** The check is skipped for a member of a collapsed sub-entity, and if the model is lost or of an earlier format.

**Test.** `salvaged-older-body-takes-a-strangers-id`.
