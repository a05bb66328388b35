# A restore dropped a request for a split or a refit

- **Found by:** a review of the backups.
- **Showed:** A request that had got its 202 before the backup was never carried out by the restored service.
- **Cause:** Until it begins, it is only among the operator's requests, which no backup copied.
- **Fix:** A backup's point has both. The restored snapshot owes the refit, and names the wanted shards. Making the requests anew would have left them behind after an aborted restore.
- **Test:** `BackupReplayTest`, for each.
- **Cost:** Two fields in a point, and one in the manifests of such a service. A restore to a time has the requests of the whole backup before that time. An export has none.
