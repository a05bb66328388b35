# A merge in steps left a false merge behind, and large entities kept the epochs going

These came with the fix of [large entities](large-entities-merge.md). Random histories in memory showed them, with limits so low that most entities were large.

**How they showed.**
1. The mentions that linked two large entities were erased while those merged. What had moved by then stayed in the wrong entity, in a settled snapshot.
2. No snapshot was ever settled again, once a large entity had two candidates and its step could move nothing: all marked mentions were decided on, or it had only two.
3. Refits followed each other for ever. Each review expanded an entity, whose row shrank and grew past the size that calls for a refit.

**Causes and fixes.**
1. A step is taken on trust, and nothing looked at its result. Now the entity that took it is sampled in the first epoch that brings it no further step.
2. The entity looked for its other candidate in every round, found both again, and so used up the rounds. Now it probes only after its step, and an entity of two mentions moves at once.
3. A row that grows calls for no refit if the epoch read no mention and the model was fitted to as many mentions as there are.

**Tests.** `EntityLimitTest.aMergeInStepsIsUndoneIfItsEvidenceIsErasedMeanwhile`, `DecisionsTest.anEntityThatIsTooLargeToMoveMergesThoughItHasOnlyDecidedMentionsAndTwoCandidates`,
`EntityLimitTest.aRowThatShrinksAndGrowsAgainWithoutNewMentionsCallsForNoFurtherRefit`.

**Cost.** A merge in steps takes one more epoch.

## It stopped short of the decided mentions

Found by reading the code. Decided mentions take no step, so if they alone were too large to move, two entities stayed apart in a settled snapshot. No decision was broken by that.
Now the rest moves at once when they could fill a step, and [the index follows in further passes](../epochs/smaller-part-keeps-id.md#where-the-smaller-part-is-very-large). Until then they take none of a step's room.
The test of 2. asserts the merge. That last epoch is longer, and an entity with 16,384 ends of decisions takes no steps at all.
