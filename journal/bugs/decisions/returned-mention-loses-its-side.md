# A mention that left a merged entity and came back counted as the other person's

**Found by** an independent test of decisions and ids.

**How it showed.** A (5 mentions) was merged with B (2). Two of A were removed by mistake, and that was revoked. When two others were removed later, the id went with those.
When A's other three were erased and the merge was revoked, A's id opened B. That was 5 of 5 ids in each form.

**Cause.** A mention lost [its side](../../retired-ids.md#an-id-that-survives-a-merge) as soon as it left a live id. Its return was a further merge, in which it had joined, and B was of the id's own side.

**Fix.** It keeps its notes while it is away, and is not noted as joined when it returns. The id's home counts the absent ones by entity, as it does for a retired id.
So it can reach them when the notes end: when the merges are undone, or the id is retired or erased. A salvage drops the absent mentions' notes, and an upgrade makes none.

**Not built.** To leave ended notes in place, and tell them by a number that never starts again. Exports would have had to carry that number for each id, and the notes would stay for good.

**Test.** The case, `RetiredIdsTest.aMentionThatReturnsIsOnItsOwnSideAgain` and `theSideOfAnAbsentMentionEndsWithTheMergeOrTheId`. `random-histories` and the checker expect the absent mentions' notes exactly.

**Cost.** When notes end, the mentions of the entities that have absent ones are visited too. Record format 9, since an older build would count the absent as present; the upgrade rewrites the record.

## A bug of the first fix

**Found by** an independent test of it (`merged-stray-takes-the-id`).

**How it showed.** Strays of A's own side were corrected and left, one by one, until they were most of it, or the rest was erased. A mistaken merge with them, and its revocation, then gave them A's id: 10 of 10.

**Cause.** Their notes outranked those that had stayed, and their arrival did not count as a merge.

**Fix.** The absent mentions' notes end in the epoch in which they come to outweigh the rest. So no part that returns can take the id by leaving again. Any arrival under a `same` is a merge, as before.

**Not built.** To tell a new `same` from a revoked removal. A mention's shard does not know how old its bindings are, and a merge can take effect long after it was made.

**Test.** That case, and `RetiredIdsTest.absentMentionsThatOutweighTheRestLoseTheirSide`.

## A second one

**Found by** an independent test of that fix (`minority-stray-takes-the-id`). A corrected stray did not outweigh the rest, and kept its note. It was merged in by mistake, the rest of the own side was erased or corrected, and the revocation gave it the id: 10 of 10.

**Fix.** Only a mention that leaves under a `different` keeps its notes. One that a correction or the search takes out is somebody else by the evidence, and loses them, as before the first fix.

**Cost.** A mention whose correction is itself corrected does not return to its side.
One that was set apart, and stays away after the `different` is revoked, keeps its note. If it is merged in later and the rest of the own side then goes, the id goes with it. That is still open: `removed-stray-takes-the-id` shows it for 5 of 5 ids, and holds at `14073e33`. We kept the fix, since the first bug took only a revoked removal, and this one takes a removal, a correction, a mistaken merge and an erasure. To end an absent mention's note when it is corrected was not tried.
