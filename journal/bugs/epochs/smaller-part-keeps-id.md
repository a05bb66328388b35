# The smaller part of a split kept the id

Cases: `smaller-part-keeps-id`, `largest-part`, `largest-part-inherits`.

**How it showed.** In about one split of a thousand, and whenever corrections sent mentions apart that then met again, the id stayed with fewer mentions than had left.

**Cause.** Ids were given out in each round, among the entities of one super-entity. Parts that left one by one and met later could not take an id that lived elsewhere.

**Fix.** `SettleIds` ends the epoch's last pass. From where each mention was in the last snapshot, each id claims its largest part, and each entity takes the id that brings the most.

**Test.** `EpochBuilderTest.anIdGoesToItsLargestPartWhenThatComesTogetherLate`, in one pass and in several.

**Cost.** One more stage in each epoch, three if entities merged, and five if one is renamed.

## Where the smaller part is very large

Case: `large-part-loses-id`, a known issue since the fix above.

**Cause.** To the query index a new id is a move of all the entity's values, which one task had to take. So an entity of over 6 MB (on a node of 4 GiB) was not renamed.

**Fix.** Any entity is renamed. The index takes only so many values of mentions that merely move, notes the others under the id that it still has for them (`POSTPONED_MOVES`),
and catches up in further passes before the epoch is published. That holds for every cause of a move, so the split of such an entity no longer halves a pass in vain either.
We decided against a new id in steps over several epochs: the snapshots between would show a split that is none.

**Test.** `EpochBuilderTest.anIdGoesToItsLargestPartThoughTheOtherIsTooLargeToMoveAtOnce`.

**Cost.** That epoch takes a further pass for each 3 to 6 MB of values that change their id. One more table, which is empty in every snapshot.

Under [the later rule for ids](../../an-oracle-for-ids.md), mentions that are corrected to another party take no id along. So `large-part-loses-id`, `largest-part` and `largest-part-inherits`
became `large-correction-takes-the-id`, `correction-to-a-known-party-takes-the-id` and `decided-corrections-take-the-id`, with the same histories.
