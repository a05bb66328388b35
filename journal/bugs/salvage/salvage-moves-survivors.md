# A salvage put mentions back into entities that they had left, and did not say so

**How it showed.** The checker's seed 7101 (P86): two surviving mentions were in other entities afterwards. The list had them only as `maybe-older`, and the feed of changes said nothing.

**Cause.** A mention's entity is in its assignment and in that entity's row. If both are lost, an older assignment applies, and the repair took it for certain.

**Fix.** On a damaged shard, an assignment that no surviving entity confirms is in doubt. If the row of the entity that it names survives, has no pages and lacks the mention, it is wrong:
the mention gets a `new-entity` line, and the search places it again. Otherwise nothing can tell, so the mention keeps the id and gets a `maybe-moved` line.
Its entity is also searched again, in the salvage's own epoch. Without that, a mention whose revision had made it somebody else stayed in the old entity for good, since sending it again changes nothing (found by reading the code).
The feed tells of the moves. What stays in doubt is only a choice between entities that the model finds as good.

**Test.** `RecordRepairTest`, and `SalvageTest.mentionsThatFallBackIntoAnEntityThatTheyHadLeftAreListed` and `mentionsThatFallBackIntoSomebodyElsesEntityLeaveItAgain`. Seed 7101 was not run again. In the checker's seed 3201 two survivors fell back, and the list named both.

**Cost.** The list has two more kinds of line. Where entities are lost too, `maybe-moved` names many mentions that have not moved. Their entities are searched again, and one that was held together by a lost mention may split.
