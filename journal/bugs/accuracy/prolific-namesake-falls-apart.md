# A prolific director was taken for a crowd

**Found by** the testers' report on the fixes for screening and merges. No release had it.

**How it showed.** A director with 5,000 filings, 200 addresses and 1,000 companies was one entity in 0.4.0. With `ChanceRepeats` he was about 140, also with a unique name or his birth date on every filing. An upgrade split him unasked.

**Cause.** His values have a crowd's entropy, and the term looked at nothing else.

**Fix.** A crowd needs over twenty people who could have given the entity's name and codes. So the term does not apply to a rarer name, and fades as the entity repeats a birth date or an identifier that fewer than twenty of its namesakes would share. [The figures, and what is left](../../crowds-of-strangers.md#a-prolific-party-is-no-crowd).

**Test.** `prolific-namesake-falls-apart` and `upgrade-shatters-a-prolific-namesake`. `CrowdsTest` checks that the score stays exact.
