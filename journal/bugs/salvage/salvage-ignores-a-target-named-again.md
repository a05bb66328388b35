# A salvage ignored a target that was named again

- **Found by:** an independent test of the fixes for backups.
- **Showed:** After `--forget` and a request under the disk's new path, a salvage gave up all 2,000 mentions that the backup had.
- **Cause:** It read only targets with a backup that was completed since they were named, and none can be completed while files are lost.
- **Fix:** A target counts once the service has adopted a backup there. Erasures are copied to it from then on too.
- **Test:** `salvage-ignores-a-target-named-again`.
- **Cost:** None. `--list` still shows no backup there until the next one is completed.
