# A copy of a cluster's folder ran on the original's data

- **Showed:** an erasure in the copy erased in the original.
- **Cause:** the nodes' settings hold absolute paths.
- **Fix:** `LocalCluster` exits 2 unless the folder is the one that they name. Running the copy was not chosen: it would have the ports, the secret and the identity of the original.
- **Test:** `LocalClusterFolderTest.aCopyIsRefused`.
- **Cost:** A moved folder has to be moved back, or linked from its old place.
