# A check passed a target whose kept times could not be restored

- **Showed:** `backup-check-passes-damage`, found by an independent test of the backups. One byte of a piece of the log was changed, and `--check` exited 0.
- **Cause:** it read only the present snapshot's files and the trail.
- **Fix:** it reads all that the catalog leads to. It takes what cannot be repaired out of the catalog, names the file and the times, and exits with 1.
- **Test:** the case, and `BackupTargetsTest`.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
