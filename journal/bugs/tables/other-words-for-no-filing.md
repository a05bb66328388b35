# "Missing" and `#REF!` named a filing

**Found by** an independent test of the fixes to input.

**How it showed.** Nine such words linked strangers.

**Cause.** The list lacked them, or had them in one case only.

**Fix.** They are in `MissingValues`.

**Test.** `other-words-for-no-filing`.
