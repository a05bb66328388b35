# A company with many trading names fell into entities of 63

**How it showed.** `cases/accuracy/many-trading-names`, by a tester of large entities. 300 filings with one name, identifier and address, each with another `alias`, became five entities.

**Cause.** A name with its other names is one value. Values are compared only with the top values, and a top value needed over 1/64 of the mentions. With none, every name counted as a conflict.

**Fix.** If no value has that share, the first eight by rank are the top values, as in a small entity (`ValueCounts`, `ValueCountsDelta`). They still depend on the counts alone.

**Tests.** `SingleValuedFactorTest.manyRareValuesHaveTopValues...` and `EntityLimitTest.aPersonIsOneEntityThoughEachFilingDeclaresAnotherName`.

**Cost.** B-cubed F1 is the same to three digits on the six public sets and on `generated_skewed`. In such an entity, taking a top value out has all values compared anew.

## With a former name too

**How it showed.** The fix's author added 12 filings under a former name. They stayed a second entity, though they join if there are no aliases.

**Cause.** Their name was the commonest value, so all the others would have paid for differing from it.

**Fix.** Where mentions declare other names, the value that is taken for true is the commonest one of the commonest *main* name (`ValueCountsDelta.putFirst`). No row changes its layout.

**Tests.** `EntityLimitTest.herFilingsUnderAFormerNameJoinThose`, and `SingleValuedFactorTest.soDoNamesWithAliases` for exactness.

**Cost.** In an entity with aliases of which no main name has a majority, each change takes time in the number of its distinct names.
