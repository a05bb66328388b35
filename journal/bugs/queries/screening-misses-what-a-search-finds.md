# A screening lacked a party that a search finds

**Found by** the testers' report on a week of sanctions screening.

**How it showed.** A search for a name in Hangul found "KIM, Jong Un" with 84. A screening listed five other Kims.

**Cause.** A screening had its own questions to the index, and its own score.

**Fix.** Both ask `SimilarNames`, and `name_score` is the higher of the two scores.

**Test.** The case `screening-misses-what-a-search-finds`.
