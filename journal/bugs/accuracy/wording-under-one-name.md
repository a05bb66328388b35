# Wording that was used of one name alone joined its bearers

**Found by** the testers' report on the fixes for screening and merges.

**How it showed.** The hits of a search for one name in a gazette became five entities of 430 to 472 people, one for each standard paragraph.

**Cause.** A phrase has to be used of eight parties. `PhraseEstimator` told parties apart by name and birth date, so 1,200 undated namesakes were one.

**Fix.** A mention without a birth date is told apart by its first address, postcode, phone or e-mail address. The worst entity has 7 people. Namesakes with nothing but text are still one party.

**Test.** `wording-under-one-name-joins-namesakes`.
