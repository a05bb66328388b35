# A salvage gave up mentions that a backup had

- **Found by:** an independent test of suspected losses.
- **Showed:** `salvage-during-a-purge-ignores-the-backup`, `salvage-ignores-a-backup-before-a-purge` and `second-salvage-ignores-the-backup` gave up 34 to 367 of 3,000 mentions.
- **Cause:** Only the newest backup was used, and not even that if it was from before a purge, a salvage or an upgrade.
- **Fix:** `OlderRecords` goes back through all retained and saved snapshots until each key has an intact one, and the backups' log adds the mentions since. Erasures are applied again, and a purge is requested if one was undone. Nothing expires in a target while files are lost.
- **Test:** The cases, `OlderRecordsTest` and `BackupSalvageTest`.
- **Cost:** The distributor reads each older file once, to see whether it is intact. Purged bytes can be on the disks again until the new purge ends. A file that is damaged in the backup too gives none of its blocks.
