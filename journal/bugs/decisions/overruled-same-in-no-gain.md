# An alternative's gain left out an overruled "same"

- **Showed:** the review's `random-histories`, on seed 4. It moved mentions as their explanations said, and `verify` gave a score that was one decision's weight higher.
  This had been seen before, and the API's document and our copy of the case had been changed to allow it. Both are as they were again.
- **Cause:** summaries hold only the decisions in force, while the score counts each that stands.
- **Fix:** an explanation looks up the mention's overruled "same" decisions, and adds each to the entity of its other mention, in the term `overruled`.
  The first fix put them into `decisions`, and its tester found that the page then said "would fit better" of an entity that was ruled out (`ruled-out-would-fit-better`).
- **Test:** `AnalystEndpointsTest.anAlternativeCountsAnOverruledSameAsVerifyWould`.
- **Cost:** explaining a mention that has a decision in force takes one more query, of the shard that has the decisions, and one for each such decision.
