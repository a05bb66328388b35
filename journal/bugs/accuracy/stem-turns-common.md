# A company's score went wrong when its stem turned common

- **Showed:** `stem-turns-common`, found by a tester of the core. A prolific company's names were cut to their stem, and 300 others then filed under that name. `verify` failed from then on.
- **Cause:** the mentions to summarize again were chosen by their whole names, but were weighed by the cut ones.
- **Fix:** they are chosen by both.
- **Test:** `ModelTest.aNameThatIsCutToItsStemIsWeighedAnewWhenTheStemTurnsCommon`.
- **Cost:** none. A score that has gone wrong so is right again after a refit.
