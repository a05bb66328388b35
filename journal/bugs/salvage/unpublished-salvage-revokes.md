# A salvage that was never published revoked an acknowledged decision

- **Showed:** `unpublished-salvage-revokes`, found by a tester of the fixes of the salvage. The lost copy had returned, and no loss was listed.
- **Cause:** the revocation of a waiting decision on a lost mention went to the log before the salvage's epoch was published.
- **Fix:** in that epoch it is only among the salvage's copies of the orders, which count if it is published.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** none.
