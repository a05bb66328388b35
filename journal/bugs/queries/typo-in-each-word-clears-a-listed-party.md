# A typo in each of two words cleared a listed party

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** "Kinstantin Kudiyavtsev" got no candidate and no search result.

**Cause.** The index assumed that one word has no typo.

**Fix.** A name of two words is also indexed under the four pairs of their ends. Two words of under five letters each are not.

**Test.** The case `typo-in-each-word-clears-a-listed-party`, and `SimilarNamesTest`.
