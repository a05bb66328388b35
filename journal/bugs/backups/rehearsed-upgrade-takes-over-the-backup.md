# An upgrade that was rehearsed on a copy took the target over

- **Found by:** a review of the backups.
- **Showed:** The copy converted the target unasked, and its purge replaced every backup.
- **Cause:** Version 0.2.0 recorded no folders, so the first start accepted any.
- **Fix:** A copy that knows the newest backup was made after it. So a target is converted only if the folder has a file whose inode is unchanged since that backup. Nor is it converted if its audit trail has entries that the service lacks. Always waiting for a request would have stopped every schedule at the upgrade.
- **What failed:** Letting a request overrule that check. A rehearsal includes a `coref backup`, which then took the target. Now every copy has to `--forget` the target first, whichever version wrote it.
- **Test:** The case, which needs the earlier release, and `BackupUpgradeTest.aCopyOfItsServiceIsRefusedUntilItHasForgottenIt`.
- **Cost:** If the files' owner was changed since the last backup, or the distributor's node is newer than that, the service looks like a copy. Its target then has to be forgotten and named again.
