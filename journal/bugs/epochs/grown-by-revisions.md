# An entity that grew by revisions stopped all epochs

**How it showed.** 4,000 filings of one company were revised to 8 KB each. The next erasure of one that had decisions overflowed `RegroupConstrainedStage` in every attempt.

**Cause.** Revised mentions rejoined their entity with no check of its size. And an item that overflowed alone was quarantined, by a pass that did the same work under the same limit.

**Fix.** Revised mentions for which the row may have no room, at one and a half times the limit for new ones, start afresh. An item that overflows alone now runs without the limit,
and so does the pass that quarantines one: a task's budget is a quarter of its share of the heap, or less. So a decision on large entities no longer puts its mentions in quarantine either.

**Tests.** `EpochBuilderTest.revisionsDoNotGrowAnEntityWithoutLimit` and `aDecisionOrAnErasureThatOverflowsAloneIsCarriedOutAllTheSame`.

**Cost.** An item that is too large for the heap itself now costs a process or two before it is quarantined. An entity that revisions grow beyond the limit is split, as one that new mentions grow is.
