# A backup went to a bare mount point

- **Showed:** `backup-to-a-bare-mount-point`, found by an independent test of the backups. The command exited 0. The real disk then restored half of the mentions, and a purged one.
- **Cause:** any request claimed an empty target anew, even one that had a backup.
- **Fix:** a target that has lost its catalog is refused until it is forgotten, and an idle service looks at the catalog every ten seconds.
- **Test:** the case, and `BackupWriterTest`.
- **Cost:** a target that was deleted on purpose needs `--forget`.
