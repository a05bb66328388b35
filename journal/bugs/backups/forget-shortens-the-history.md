# Forgetting a target shortened its history

- **Found by:** an independent reading of the fixes for backups.
- **Showed:** A target that was forgotten and named again, as after a move, went back to `--keep` of seven days, by which its next backup pruned.
- **Cause:** Only the service's record of the target had the period.
- **Fix:** The catalog has it too. A service that adopts a backup takes over a longer period, unless one was asked for.
- **Test:** `BackupTargetsTest`.
- **Cost:** A target that was forgotten under an older version has no recorded period.
