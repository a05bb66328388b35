# Entities went on showing the text of erased and corrected mentions

Cases: `erased-value-shown`, `erased-name-shown`.

**How it showed.** "1971-04-09 (adopted, file sealed)" stayed in the entity, the search and the reconciliation after its only mention was erased. So did a name whose fingerprint another value shared.

**Cause.** A shown text was dropped only when the count of its folded and hashed term was 0.

**Fix.** Each shown name and value has a count of the mentions that are known to have that very text, and goes when it reaches 0. The count may be too low, but never too high.

**Test.** `EntitySearchTest.showsNoTextThatOnlyMentionsWhichLeftHad`.

**Cost.** About four bytes for each entity, and a rebuild of the derived tables at the upgrade. A value that other mentions have too may be hidden, until one more brings it.
