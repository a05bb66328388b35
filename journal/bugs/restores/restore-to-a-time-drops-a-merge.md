# A restore to a time dropped a decision on entities

- **Found by:** a review of the admitted limits.
- **Showed:** The decision answered 404, and its mentions were in two entities.
- **Cause:** The log names entities by their ids in an epoch that the replay never makes, so the decision bound nothing and was deleted.
- **Fix:** `ReplayedDecisions` reads the bound mentions from the backup's newest snapshot, and replays the decision with their ids ([why](../../exact-restores.md)). A backup cuts the log while its snapshot is still the newest, so a waiting decision never names a later epoch.
- **Test:** The case, and `BackupReplayTest`.
- **Cost:** Such a restore also downloads the newest snapshot's record, and the ids pass through the distributor.
