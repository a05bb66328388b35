# A search missed a name whose three words each differed in one letter

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** "Wadim Sitarowich Domalow" did not find "DOMALOV, Vadim Sitarovich".

**Cause.** Words were paired as typos before their sound was tried, and three typos are refused.

**Fix.** With over two typos, `SearchName` pairs the words again, by sound first.

**Test.** The case `three-respelled-words-are-not-found`, and `SimilarNamesTest`.
