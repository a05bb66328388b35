# A prolific entity lost its name

**How it showed.** `cases/accuracy/prolific-loses-its-name`, by a tester of [the fix for prolific persons](person-stops-growing.md), which caused it. A bank whose filings declare many trading names lost its mentions without an identifier, and strangers with its identifier merged.

**Cause.** The main name and the other names were counted as one field, so ever new aliases had the steady main name left out too.

**Fix.** Other names are a field of their own (`ProlificEntities`). The main name is left out only if it is ever new itself.

**Test.** `EntityLimitTest.everNewOtherNamesDoNotCostAProlificEntityItsMainName`.

**Cost.** None.

## With ever new main names

**How it showed.** By reading the code. A company whose filings add a branch to its name lost every name, the steady one too. In the test, each later filing became an entity of its own.

**Fix.** Such a name is cut to its *stem*: the words that a third of the entity's sampled names have (`ProlificEntities.stemsUnder`). Only stems that recur are cut to, so a stranger with the identifier keeps the whole name.

**Test.** `EntityLimitTest.norDoEverNewFormsOfItsMainName`.

**Cost.** A few more hashes in the model. Names are still left out if they are ever new and have no word in common.

Testing that fix showed [another bug](thousands-of-branches.md).
