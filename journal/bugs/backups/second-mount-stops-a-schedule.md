# Two mounts of one share counted as two targets

- **Found by:** a review of the backups.
- **Showed:** After one backup through the second mount the schedule failed, and a restore lacked 100 of 200 mentions.
- **Cause:** A target was known by its device and inode, and each mount has its own device.
- **Fix:** It is known by the owner in its catalog. If another target has that owner, a new file shows whether the two are one folder, which is refused. A copy gets an owner of its own. Refusing every equal owner would have refused copies, and all targets of format 1 but one.
- **Test:** The case, and `BackupWriterTest`.
- **Cost:** A copy of a target cannot be named while the original fails with an error. A mount that hides others' new files passes for a copy, but no cluster could back up to that.
