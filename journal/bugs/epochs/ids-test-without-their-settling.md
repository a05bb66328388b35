# A test of lasting ids failed on one seed in forty

- **Showed:** in CI. `DecisionsTest.anEntityThatEndsAnEpochWithTheSameMentionsKeepsItsId`, with `-Dseed=3000000`.
- **Cause:** the test was wrong. It ran epochs without `SettleIds`, the step by which a service keeps this promise, so it judged only the search's own guess.
- **Fix:** it settles the ids as a service does, with the same assertion, workload and random seeds. It then passed on 214 seeds, the two that had failed among them.
- **Cost:** none.
