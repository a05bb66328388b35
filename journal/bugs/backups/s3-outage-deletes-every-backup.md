# The clean-up after a failure deleted the only backup

- **Showed:** `s3-outage-deletes-every-backup`, found by an independent test with a faulty S3 store. Uploads failed, and then one listing of the points came back empty.
- **Cause:** the clean-up kept only what the listed points needed.
- **Fix:** it keeps what the catalog needs.
- **Test:** the case, and `BackupFaultsTest`.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
