# Taking a mention from an entity could leave a wrong score

- **Showed:** found by running `SummaryTest` on many seeds: on one, the score was off by 1.5 nats after a removal.
- **Cause:** where no value of a field is common, a removal ranks all values anew. A value that then rose to the top values kept its link to the one that it displaced.
- **Fix:** the ranks that stay are counted after that ranking. That came with [the ranking by main names](many-trading-names.md).
- **Test:** `SummaryTest.takingAMentionAwayRestoresTheScoreWhereNoValueIsCommon`.
- **Cost:** none.
