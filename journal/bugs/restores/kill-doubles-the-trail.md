# Every attempt at a restore appended the whole audit trail again

- **Showed:** `kill-doubles-the-trail`, found by a tester of [the staged trail](abort-keeps-the-trail.md), which caused it. After one kill, a second copy filled the disk, and the restore failed for good.
- **Cause:** only the records with the published attempt's salt counted, and appends heeded no reserve.
- **Fix:** every attempt cuts an upload's trail into the same numbered pieces (`StagedTrail`). It reads how far the earlier ones came, and appends the rest. Its manifest names whose copy of each piece counts, so a deposed distributor's late ones stay hidden.
  - Since a failed attempt's pieces may be shown later, their pages get a 503 for as long as the upload is complete. After an abort cursors pass them, so a new upload takes nothing over.
  - One process appends only while all the rest fits above the disk's reserve. A cluster's appends already stop when its bookies do.
- **Test:** `RestoredAccessTest`, `RestoreTest.noCursorPassesWhatTheNextAttemptMayTakeOver`, and the case.
- **Cost:** a field in the manifest, written only by a restore that took pieces over. An attempt reads the service's trail once and the uploaded one twice. The 503 lasts through the retries.
  The tables are still rebuilt by each attempt, a cluster still appends one record at a time, and what an aborted restore has appended is never freed.
