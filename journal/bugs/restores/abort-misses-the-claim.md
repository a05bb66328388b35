# An abort missed a claim that it could not read

**How it showed.** Found by a tester of earlier fixes. The bookies restarted while the distributor was between [its claim](aborted-restore-is-published.md) and the publish. An abort got 200, and the restore was published.

**Cause.** A claim was told from an upload's notes by reading it, and a note that could not be read counted as no claim.

**Fix.** Claims are filed under a number of their own, so the listing tells them, and nobody reads one. An abort deletes all of the upload, and then lists the claims.

**Test.** `StagedRestoreTest.aClaimCountsAndIsWithdrawnAlthoughItCannotBeRead`; `abort-misses-the-claim`.

**Cost.** One epoch number, of 268 million.
