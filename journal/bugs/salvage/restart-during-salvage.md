# `coref salvage` said that nothing was lost, if `serve` had just restarted

- **Showed:** `restart-during-salvage`, found by a tester of the operator's tools. Seconds later the loss was listed again, and the epochs waited.
- **Cause:** the list was kept in memory only.
- **Fix:** it is kept in a file too, as a cluster keeps it in a znode.
- **Test:** `LocalStorageTest.aLossIsListedFromTheFirstMomentAfterARestart`.
- **Cost:** none.
