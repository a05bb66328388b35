# A backup that was forgotten before an upgrade was refused

- **Found by:** an independent test of the fixes for backups.
- **Showed:** The service refused its own backup of format 1 as one that it did not know.
- **Cause:** Such a backup is recognized by the numbers of its points, and the last number was forgotten with the target.
- **Fix:** The service keeps its counter as it was at the upgrade, which bounds those numbers. The running counter would not do: each request raises it, so an old copy of the service would get in by asking again.
- **Test:** `forgotten-earlier-backup-is-refused`, and `BackupUpgradeTest`.
- **Cost:** One number in the service's state.
