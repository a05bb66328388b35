# One value from two sources counted as two

**How it showed.** `cases/accuracy/renamed-across-sources`, `one-person-in-two-sources` and `former-name-in-two-sources`, by a tester of [the fix that gave each value its source](../decisions/decided-pair-draws-strangers.md).
A party with its former name in one source and its present name in another was split, though all filings had its identifier. Single filings also left their entity, even for a twin's.

**Cause.** Each source has its own copy of a value, and the copies were counted apart. Before that fix the same happened wherever two sources weighed a value differently.

**Fix.**

- The credit of a repeated identifier counts all sources, at the higher rate of each two (`CostsBySource.creditAcrossSources`).
- The copies vote together for the true value, with aliases or without, and for a typo's share of the entity.
- No price jumps when one copy overtakes another: a copy earns its own source's credit, and a form of a rival pays as it would against the true value.

**Test.** `SingleValuedFactorTest`: `anIdentifierEarnsAsMuchFromSeveralSourcesAsFromOne`, `sourcesVoteTogetherForTheTrueValue`, `noFilingLosesByChangingWhichSourceLeads`, and exactness under random changes.

**Cost.** An identifier of several sources keeps a count for each in memory. Scores within one source are unchanged.

**What is still counted by copy.** The two costs that grow with a rival name's repeats (by their root, and for many unrelated names) see only its commonest copy, so they are somewhat lower across sources.
No wrong answer was found from that: three to eight companies that share an identifier in two or three sources stayed apart.

The same tester's `one-person-in-two-sources` and `former-name-in-two-sources` had this cause. A second tester compared planted parties that span sources, before values carried their source and now:
wrong merges fell from 88 to 36 of 840 pairs, and wrong splits from 34 to 7 of 756. But strangers who both repeat one identifier now merge across sources as they do within one, by [the model's rule](../../../docs/model.md): 27 of 224 pairs, against 23. That is [a known issue](one-number-across-sources.md).
