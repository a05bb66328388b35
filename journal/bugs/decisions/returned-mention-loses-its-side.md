# A mention that left a merged entity and came back counted as the other person's

**Found by** an independent test of decisions and ids.

**How it showed.** A (5 mentions) was merged with B (2). Two of A were removed by mistake, and that was revoked. When two others were removed later, the id went with those.
When A's other three were erased and the merge was revoked, A's id opened B. That was 5 of 5 ids in each form.

**Cause.** A mention lost [its side](../../retired-ids.md#an-id-that-survives-a-merge) as soon as it left a live id. Its return was a further merge, in which it had joined, and B was of the id's own side.

**Fix.** It keeps its notes while it is away, and its return is no merge. The id's home counts the absent ones by entity, as it does for a retired id.
So it can reach them when the notes end: when the merges are undone, or the id is retired or erased. A salvage or an upgrade keeps them too.

**Not built.** To leave ended notes in place, and tell them by a number that never starts again. Exports would have had to carry that number for each id, and the notes would stay for good.

**Test.** The case, `RetiredIdsTest.aMentionThatReturnsIsOnItsOwnSideAgain` and `theSideOfAnAbsentMentionEndsWithTheMergeOrTheId`. `random-histories` and the checker expect the absent mentions' notes exactly.

**Cost.** When notes end, the mentions of the entities that have absent ones are visited too. Record format 9, since an older build would count the absent as present; the upgrade rewrites the record.
A stray that the id had before a merge also returns to the id's own side, however late.
