# The smaller part of a split kept the id

Cases: `smaller-part-keeps-id`, `largest-part`, `largest-part-inherits`.

**How it showed.** In about one split of a thousand, and whenever corrections sent mentions apart that then met again, the id stayed with fewer mentions than had left.

**Cause.** Ids were given out in each round, among the entities of one super-entity. Parts that left one by one and met later could not take an id that lived elsewhere.

**Fix.** `SettleIds` ends the epoch's last pass. From where each mention was in the last snapshot, each id claims its largest part, and each entity takes the id that brings the most.

**Test.** `EpochBuilderTest.anIdGoesToItsLargestPartWhenThatComesTogetherLate`, in one pass and in several.

**Cost.** One more stage in each epoch, three if entities merged, and five if one is renamed. An entity whose row is too large to move (6 MB on a node of 4 GiB) is not renamed.

**Still open.** So there the smaller part can keep the id: `large-part-loses-id`. A new id would have to come in steps, as a merge does.
