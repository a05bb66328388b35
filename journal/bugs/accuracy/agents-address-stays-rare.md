# An address that the fit had not seen stayed rare

**Found by** the testers' reports on merges and on the admitted limits.

**How it showed.** 215 namesakes at one agent's address became one entity, and so did up to 57 unrelated clubs at one office.

**Cause.** Only names and identifiers were counted between fits. Unrelated names in one entity cost nothing extra in a source without identifiers.

**Fix.** Addresses, postcodes, phones and e-mail addresses are counted by their bearers too (`CommonContacts`), and unrelated names always cost something. [The figures](../../crowds-of-strangers.md).

**Test.** `namesakes-at-a-new-address-merge`, `one-office-swallows-its-clients`, `DetectCommonValuesStageTest`.
