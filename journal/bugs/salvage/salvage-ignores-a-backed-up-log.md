# A salvage gave up a log that the backup had

- **Found by:** an independent test of suspected losses.
- **Showed:** All 20,000 acknowledged mentions were given up.
- **Cause:** Only the bookies were asked for a lost part of the log.
- **Fix:** `BackedUpLog` reads the backups' pieces first. If they have all of it, it is appended again unasked. A backup that cannot be read stops this salvage too. `s3-cut-download-lets-a-salvage-lose` had a download that broke off taken for damage; the S3 client now fails on that.
- **Test:** Both cases, and `BackupSalvageTest`.
- **Cost:** None.
