# A restore revived shared tokens if the secret had changed after the export

- **Showed:** `restore-after-a-new-secret`, found by a tester of the operator's tools. Both revoked tokens got 200.
- **Cause:** a secret that differed from the export's was taken as proof that the old service never had it.
- **Fix:** no export can prove that, so every restore revokes the shared tokens unless it is told `--keep-shared-tokens`. The control of `revoked-after-export` now gives that option.
- **Test:** `RestoreTest.sharedTokensThatMayHaveBeenRevokedAfterTheExportEnd`.
- **Cost:** a restore into a service with a new secret needs that option too, or personal tokens.
