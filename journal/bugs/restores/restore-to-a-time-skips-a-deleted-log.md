# A restore to a time passed over a deleted stream of the held log

- **Found by:** an independent test of the restores.
- **Showed:** `restore --time` exited with 0, without 500 of 1,600 mentions.
- **Cause:** [A deleted stream](../disks/deleted-log-of-serve-is-not-listed.md) left the cuts as a trimmed one does. The log between two backups was checked only against their own two cuts.
- **Fix:** Every cut on the way has to lie within those two, or the time is refused. That also protects backups which were made before.
- **Test:** The case, and `RestorePlanTest.noReplayPassesOverAStreamThatHasVanished`.
- **Cost:** None. The backup never had those mentions for such a time, and its next snapshot has them all.
