# A prolific entity lost its name

**How it showed.** `cases/prolific-loses-its-name`, by a tester of [the fix for prolific persons](bug-person-stops-growing.md), which caused it. A bank whose filings declare many trading names lost its mentions without an identifier, and strangers with its identifier merged.

**Cause.** The main name and the other names were counted as one field, so ever new aliases had the steady main name left out too.

**Fix.** Other names are a field of their own (`ProlificEntities`). The main name is left out only if it is ever new itself.

**Test.** `EntityLimitTest.everNewOtherNamesDoNotCostAProlificEntityItsMainName`.

**Cost.** None.
