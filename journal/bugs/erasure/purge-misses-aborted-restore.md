# A purge reported done while an aborted restore's copy stayed

- **Showed:** eight segments with mentions were left, for an epoch far ahead.
- **Cause:** only blobs of older epochs were looked for.
- **Fix:** a purge begins by deleting every blob of an unpublished epoch, and fails if it cannot.
  Reading the code later showed that a node's cached copies of those blobs were still left to the sweeper, for minutes after the purge was called done. Now each node deletes the copies of all deleted blobs before it confirms.
- **Test:** the case, and `ClusterStorageTest.aBookieDropsAndThenRefusesTheBlobsOfAPurgedEpoch`.
- **Cost:** One more listing of the blobs, and one look-up for each cached file.
