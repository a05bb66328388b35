# A company with many trading names fell into entities of 63

**How it showed.** `cases/many-trading-names`, by a tester of large entities. 300 filings with one name, identifier and address, each with another `alias`, became five entities.

**Cause.** A name with its other names is one value. Values are compared only with the top values, and a top value needed over 1/64 of the mentions. With none, every name counted as a conflict.

**Fix.** If no value has that share, the first eight by rank are the top values, as in a small entity (`ValueCounts`, `ValueCountsDelta`). They still depend on the counts alone.

**Tests.** `SingleValuedFactorTest.manyRareValuesHaveTopValues...` and `EntityLimitTest.aPersonIsOneEntityThoughEachFilingDeclaresAnotherName`.

**Cost.** B-cubed F1 is the same to three digits on the six public sets and on `generated_skewed`. In such an entity, taking a top value out has all values compared anew.

**Still open** (`EntityLimitTest.herFilingsUnderAFormerNameStillStayApart`). Add 12 filings under a former name, and they stay a second entity, though they join if there are no aliases.
Their name is the commonest value, so all 300 would pay for differing from it. More top values would not change that. The cure is to count and rank by main name, which changes every row and score, and has not been tried.
