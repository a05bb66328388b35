# A merge joined two mentions that were decided to be different

**Found by** reading the code, after one run of `SEED=20 SPLITS=1 cases/promises/random-histories` had shown the symptom.

**How it showed.** At step 100 of that run, a "different" on two mentions was listed as `held`, while a settled snapshot had both in one entity.
The oracle compared that snapshot's own decisions with its own assignment, so its model of the history played no part.
The case below shows the same for 10 of 10 people.

**Cause.** A `GatherPlan` knows the mentions that its merges bind, and those that decisions connect to them. It moves an entity whole if most of it is bound.
The entity's other mentions come along, and the plan never saw a "different" that had such mentions on both sides. That holds for a "different" on an entity too.
The sampler usually mended it at once. It cannot if both are collapsed into sub-entities with bound mentions, since every move would then break the merge.

**Fix.** `GatherBoundStage` reads from each summary that it puts together which "different" have both sides in it. `QueueBrokenStage` adds those to the batch's next check,
in the same epoch, whose plan parts them. A check that has to wait for a regrouping now keeps its mentions.

**Test.** `merge-breaks-a-different-of-others`, and `EntityDecisionsTest.aMergeKeepsADifferentBetweenMentionsThatItDoesNotBind`. Both fail without the fix.

**Cost.** One scan of the decisions after a gathering that broke one. No format changes.

**What failed.**

- The run itself could not be rebuilt, so it is not proven that it had this cause. Its log has no steps, and the steps depend on the answers, and so on where the epochs are cut.
  Five more runs of the seed held. Three of them recorded their requests, and took other steps.
- Three versions of the case held without the fix. They added later mentions, where the final one revises the bound ones, which collapses the whole entity anew.
- 300 random histories in memory, written to decide on later mentions, did not meet it without the fix, and were not kept. With the fix, 260 showed nothing either.

Regrouping the two mentions was not chosen. That takes bound mentions out of their merges again, so that regrouping and gathering might alternate.
