# A saved id opened a namesake after a correction in flat JSON

- **Found by:** the testers' report on answers.
- **Showed:** 10 of 10 saved ids opened the namesake, although the revision was listed as a conflict.
- **Cause:** the fingerprint by which a correction counts as undone hashed only `attrs`, which flat JSON lacks. Equal fingerprints overruled the comparison.
- **Fix:** it hashes `MentionAttributes`. A stored fingerprint of a flat mention no longer matches that body, so an id whose correction is undone across the upgrade stays at 404.
- **Test:** `IdHistoryTest.aBodyThatSaysLittleIsNoBridgeToAnotherParty`, and the case `id-opens-a-namesake-after-a-flat-correction`.
