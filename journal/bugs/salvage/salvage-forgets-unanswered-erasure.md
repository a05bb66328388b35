# A salvage forgot an erasure that was published but never answered

**How it showed.** Found by the tester who checked the promises (the checker's seed 3106). An erasure reached the log, and its gateway was killed before the 200. Snapshots carried it out.
After a salvage of its segment the id was only listed as `maybe-erased`, and was stored when a feed sent it again. Decisions and revocations could go the same way.

A tester of the operator's tools saw two more. A second salvage entered the decisions again that the first had deleted, so they stood once their mentions had been sent again. And a revoked decision on a lost mention vanished unlisted. A tester of earlier fixes found that too, and that a retry with the old ticket then made the decision stand again (`salvage-forgets-a-revocation`).

**Cause.** Only a gateway that lived to answer made [the copy](salvage-revives-erased.md) in the audit trail's store. The copies knew nothing of what a salvage had deleted.

**Fix.** One rule: no snapshot is published before all of its erasures and decisions have a copy (`OrderKeeper`). An ordinary epoch copies those in its stretch of the log. An upgrade, a restore and a salvage copy their whole record.
A salvage's copies replace the decisions from before it began, and bear its salt, so that they count only if it is published.
A revoked decision on a lost mention now stays, as revoked and without its notes, until that mention is erased. A decision on an erased mention is no longer listed as lost.

**Test.** `SalvageTest.ordersThatWerePublishedButNeverAnsweredOutlastTheirSegment` and `aSecondSalvageKeepsWhatTheFirstLeftOfTheDecisions`; `salvage-forgets-unanswered-erasure`.

**Cost.** An epoch with an erasure or a decision reads its stretch of the log once more, in one more stage, and waits for one more durable write. So it is not published while the trail cannot be written. The trail holds each order twice, and once more for each salvage.
