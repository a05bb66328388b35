# An election in ZooKeeper ended a requested backup

- **Showed:** `election-fails-a-backup`, found by an independent test of a cluster under faults. The node of ZooKeeper's leader paused for six seconds, and backups to sound targets failed with `ConnectionLoss`.
- **Cause:** any failure was the request's outcome if the distributor still led afterwards, also one of the service's own storage. The copying of the audit trail did the same.
- **Fix:** a cluster tries again for as long as a failover may take, unless the backup was refused. Sorting failures by their origin would miss some: they come from ZooKeeper, the log, the audit trail and other nodes' uploads.
- **Test:** the case.
- **Cost:** a cluster reports a failing target 30 seconds later, times its factor for timeouts.
