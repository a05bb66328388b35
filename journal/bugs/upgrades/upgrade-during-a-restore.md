# A restore that the older version had staged never ended

- **Found by:** an independent test of upgrades.
- **Showed:** After the upgrade, every epoch failed with a `NullPointerException`, and the repeated command got "Another export is being restored".
- **Cause:** The staged plan had gained a field, which that of 0.2.0 lacked. Its checksum names the restore, so the name changed too.
- **Fix:** The staged plan has its earlier fields again. The restorer takes only the request from it, and makes the plan itself. So a restore to a time follows today's rules, whichever version has staged it.
- **Test:** `upgrade-during-a-restore`, and `BackupUpgradeTest` with and without a time.
- **Cost:** The backup's points are read once more.
