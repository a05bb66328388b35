# A restore made revoked shared tokens valid again

**How it showed.** `restore-revives-shared-tokens`: a new service with the same admin token accepted both, and logged no searches.

**Cause.** Both facts were only in the table of users, which a restore leaves empty.

**Fix.** Every export has `restrictions.json`, whatever its token, and `coref restore` applies it before it submits the export. For an older export it reads the trail.
No export can know of a revocation that came after it, so the command names the shared tokens that stay valid.

**Test.** `RestoreTest.revokedSharedTokensStayRevokedAndSearchesStayLogged`.

**Cost.** One more route and file. On a cluster, a restore waits 5.5 s for each restriction.
