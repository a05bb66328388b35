# One cut listing deleted the earlier backups

- **Showed:** `s3-cut-listing-deletes-backups`, found by an independent test with a faulty S3 store. The third backup exited 0, and deleted the snapshots of the first two.
- **Cause:** a manifest that was not listed was taken for one that is not needed.
- **Fix:** the catalog names the kept snapshots, and each manifest is read by its name before anything is deleted.
- **Test:** the case, and `BackupFaultsTest`.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
