# A command that joined a restore left the shared tokens valid

- **Showed:** `restore-again-keeps-shared-tokens`, found by a tester of the restore's fixes. `coref restore --keep-shared-tokens` was ended and run again without the option. It exited 0, and the shared read token still worked.
- **Cause:** the option counted only in the upload, which a command skips if the restore is under way.
- **Fix:** once the restore is published, a command that has the first slice makes those of its restrictions that the service lacks. It does not do so earlier, since they would [outlast an abort](abort-keeps-the-trail.md).
- **Test:** `RestoreTest.aCommandThatJoinsARestoreRevokesTheSharedTokensToo`.
- **Cost:** one more request. Between the publication and that request, the first command's choice holds.
