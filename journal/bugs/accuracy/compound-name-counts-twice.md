# A compound name counted twice

**Found by** the testers' report on merges.

**How it showed.** All 200 people called "Mona Abdel Rahman" became one entity. Among the "Abd" names of 1.5 billion mentions, one entity held 1,109 people.

**Cause.** A middle word earned its whole IDF, though the next word implies it. So did its origin, and each word of a name in Arabic letters earned the rarity of that script.

**Fix.** The fit lists what a middle word adds to its neighbour. "Abd" never earns anything. Origin and script count once. [The figures](../../crowds-of-strangers.md).

**Test.** `compound-family-name-counts-twice`, `CrowdsTest`.
