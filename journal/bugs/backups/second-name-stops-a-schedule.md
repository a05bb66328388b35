# A second name of a target stopped its schedule

- **Found by:** an independent test of the fixes for backups.
- **Showed:** After one backup through a symbolic link, the schedule failed as if the disk had been swapped.
- **Cause:** The service took one folder for two targets. By the code, two backups at once could also have deleted each other's new segments as leftovers.
- **Fix:** Each target's device and inode are recorded by compare-and-set before a catalog is accepted, and a second target is refused while the first still has the same. Real paths, which were tried first, miss a bind mount. Comparing catalogs would refuse a copy of a target too, and looking at all other targets would hang with their disks.
- **Test:** `second-name-stops-a-schedule`, and `BackupWriterTest`.
- **Cost:** None. It missed two mounts of one share, and [was replaced](second-mount-stops-a-schedule.md).
