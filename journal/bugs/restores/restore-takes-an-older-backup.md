# A restore took an older backup for the newest

- **Showed:** `restore-takes-an-older-backup`, found by an independent test of the backups. With one file missing it exited 0, without half of the mentions.
- **Cause:** the last point in the listing counted as the newest.
- **Fix:** the catalog names the newest, and a restore without its file is refused. In a target of format 1, a manifest after the last point shows the same.
- **Test:** the case, and `BackupFaultsTest`.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
