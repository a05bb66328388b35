# A disk that came back got a gap in its audit trail

- **Showed:** `remounted-backup-cannot-be-restored`, found by an independent test of the backups. Its backup could no longer be restored, and no error was shown.
- **Cause:** the trail was continued from the file that the service remembered, which was on another disk.
- **Fix:** each copy of the trail starts from the target's catalog, which has to be the one that was last written there.
- **Test:** the case, and `BackupWriterTest`.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
