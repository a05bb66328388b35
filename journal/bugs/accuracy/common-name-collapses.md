# Thousands of namesakes became one entity by their common values

**Found by** the testers' report on merges.

**How it showed.** Of 4,000 people with one name and six everyday columns, 3,961 became one.

**Cause.** `spread` charged only for distinct values. An entity that had every town and trade paid nothing for a further stranger, and earned the IDF of each of their values.

**Fix.** `ChanceRepeats` takes back what repeats earn as the entity's entropy nears the IDF of its values. [The figures](../../crowds-of-strangers.md).

**Test.** `common-name-collapses-into-one-entity`, with a bound of 20 for 50, and `CrowdsTest`.
