# An old copy of a service damaged the backup at which it was refused

- **Showed:** `refused-backup-destroys-the-target`, found by an independent test of the backups. After `--forget` and two more refusals, segments of the newest backup were gone.
- **Cause:** the guard compared the newest point's number with a counter that each refusal raised, and the clean-up took the target's manifest for the service's own of the same epoch.
- **Fix:** nothing is written or deleted unless the service has written the catalog, which it still knows after `--forget`. Every kept manifest is read from the target.
- **Test:** the case, and `BackupWriterTest`.
- **Cost:** a target of format 1 that was forgotten before the upgrade cannot be continued.
