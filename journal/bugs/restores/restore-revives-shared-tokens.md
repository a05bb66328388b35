# A restore made revoked shared tokens valid again

**How it showed.** `restore-revives-shared-tokens`: a new service with the same admin token accepted both, and logged no searches.

**Cause.** Both facts were only in the table of users, which a restore leaves empty.

**Fix.** Every export has `restrictions.json`, whatever its token, and `coref restore` has it applied [just before the restored epoch](abort-keeps-the-trail.md). For an older export it reads the trail.
No export can know of a revocation that came after it, so the command revokes both where they may be the old service's (`revoked-after-export`), unless it is told `--keep-shared-tokens`.

**Test.** `RestoreTest.revokedSharedTokensStayRevokedAndSearchesStayLogged` and `sharedTokensThatMayHaveBeenRevokedAfterTheExportEnd`.

**Cost.** One more route and file. On a cluster, a restore waits 5.5 s for each restriction. Whoever still uses the shared tokens has to give that option, or make personal ones.
