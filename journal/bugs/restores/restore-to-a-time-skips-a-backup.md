# A restore to a time skipped the log of a missing backup

- **Showed:** `restore-to-a-time-skips-a-backup`, found by an independent test of the backups. It exited 0 without a third of the mentions.
- **Cause:** a point's log was taken to continue whichever point was listed before it.
- **Fix:** the catalog names every point, and a log is replayed only if it leads from exactly the previous point's cut.
- **Test:** the case, and `RestorePlanTest`.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
