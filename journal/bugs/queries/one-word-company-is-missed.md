# A search with a word more missed a name of one word

**Found by** an independent test of the answers.

**How it showed.** "Tesco Stores Ltd" did not find "Tesco Ltd".

**Cause.** A name of one major word is filed at a place of its own, where only a query of one word looked.

**Fix.** Every query looks there, and under its own initial. A company of one word is filed there whatever its initial. "J Sainsbury" also seeks longer names with that initial.

**Test.** The case `one-word-company-is-missed`, and `SearchByNameTest`.

**Cost.** One or two more scans under each word, on shards that were asked already.
