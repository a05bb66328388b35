# A rejected split is suggested again

**Found by** an independent test of the pages.

**How it showed.** 4 of 15 rejected splits came back with some of the same filings.

**Cause.** Same binds only the two mentions that the suggestion shows.

**Fix.** None yet. It needs a decision that says that one entity is whole.

**Test.** `rejected-split-returns`, which is expected to fail.
