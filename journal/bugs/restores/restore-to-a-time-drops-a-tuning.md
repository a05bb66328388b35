# A restore to a time dropped a tuning

- **Found by:** an independent test of the fixes for backups.
- **Showed:** A tuning between two backups was gone after `restore --time`, and 1,358 entities became 1,245.
- **Cause:** The backup recorded each epoch's tuning, but the restore did not read it.
- **Fix:** The restore takes the tuning of the epoch that it has reached.
- **Test:** `restore-to-a-time-drops-a-tuning`, and `BackupReplayTest`.
- **Cost:** None.
