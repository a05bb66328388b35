# An older version's backup lost its tuning

- **Found by:** an independent test of the fixes for backups.
- **Showed:** A strictness of 6 came back as 0, from a backup, from an export, and in the upgrade of a restored service.
- **Cause:** Only the model held the tuning, and a model of an older format was dropped unread.
- **Fix:** `Model.tuningOf` reads the tuning of every format that has one.
- **Test:** `earlier-backup-forgets-its-tuning`, and `BackupUpgradeTest` on a tuned fixture.
- **Cost:** A change of the model's layout has to keep that method working.
