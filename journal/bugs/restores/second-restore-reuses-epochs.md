# A second restore could use the epoch numbers of the first

- **Found by:** a review of the admitted limits.
- **Showed:** It was read in the code.
- **Cause:** The gap was estimated from the age of the base, so it was lower for a newer base, and knew nothing of an earlier restore.
- **Fix:** It is estimated from the newest backup, with a clock that is not behind the trail's last entry. A restore notes its epoch in the target, and the next one goes above what that service can have used. A later backup makes the note void, so that drills use up no numbers.
- **Test:** `BackupReplayTest`.
- **Cost:** A restore writes one small file to the target. An export, a read-only target and one of format 1 have no note, and still need `--above`.
