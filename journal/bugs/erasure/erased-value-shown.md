# Entities went on showing the text of erased and corrected mentions

Cases: `erased-value-shown`, `erased-name-shown`.

**How it showed.** "1971-04-09 (adopted, file sealed)" stayed in the entity, the search and the reconciliation after its only mention was erased. So did a name whose fingerprint another value shared.

**Cause.** A shown text was dropped only when the count of its folded and hashed term was 0.

**Fix.** Each shown name and value has a count of the mentions that are known to have that very text, and goes when it reaches 0. The count may be too low, but never too high.

**Test.** `EntitySearchTest.showsNoTextThatOnlyMentionsWhichLeftHad`.

**Cost.** About four bytes for each entity, and a rebuild of the derived tables at the upgrade.

## An attribute was hidden though other mentions had it

Found by reading the code. Once the mentions with the shown city had left, the entity showed no city: a profile keeps no other text.
It now notes that it has lost an attribute, and a reader fills the gap from the entity's first 20 mentions, as it did for a name. An attribute that none of those has is still not shown, as a fourth never is.

**Test.** `EntitySearchTest.showsAnotherValueOnceTheMentionsWithTheShownOneHaveLeft`. **Cost.** Such an entity takes two more rounds of shard queries in each answer, until the next rebuild.
