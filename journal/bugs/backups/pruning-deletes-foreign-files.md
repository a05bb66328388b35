# A backup deleted other people's files

- **Showed:** `pruning-deletes-foreign-files`, found by an independent test of the backups. One of them lay outside the target, behind a link.
- **Cause:** every name below the backup's folders that it did not need was garbage.
- **Fix:** only names of the forms that a backup writes are deleted, with numbers that the service has reached. Other folders are not entered.
- **Test:** the case, and `BackupTargetsTest`.
- **Cost:** none.
