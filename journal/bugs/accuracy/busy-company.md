# Thousands of one company's filings in one epoch stayed apart

**How it showed.** `busy-company`: 8,000 filings with one name and address, and another associate in each, were 8,000 entities.

**Cause.** `HomeShards` gave each further key of a hot name a home of its own. Where that key was unique, each mention was sampled alone. Then all shared keys
had over 512 holders, and such keys lead only to large entities, of which there were none.

**Fix.** A hot name is divided into 8, 64, ... pieces by its further key, so each piece has hundreds of mentions and forms large entities. Mentions with one further key still meet.

**Test.** `AbsurdResolutionsTest.aHotNameWhoseHeaviestValuesNeverRecurIsOneEntity`.

**Cost.** A hot name's mentions are sampled in larger groups. `bench/accuracy` showed no more CPU time, and the same B-cubed F1 on the skewed corpus.
