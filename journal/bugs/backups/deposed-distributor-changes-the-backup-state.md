# A deposed distributor could change the state of the backups

- **Found by:** a review of the backups.
- **Showed:** Only in a test of the storage. By the code, a distributor that woke from a pause could record an older backup or outcome over its successor's.
- **Cause:** The write compared the document, and not who leads.
- **Fix:** In a distributor the transaction also checks the leader's znode.
- **Test:** `ClusterStorageTest.aDeposedLeaderCannotChangeTheStateOfTheBackups`.
- **Cost:** None.
