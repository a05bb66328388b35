# An aborted restore left its trail on the disk

- **Found by:** a review of the stated limits.
- **Showed:** After a crash and an abort, the export's audit entries were still in the service's files.
- **Cause:** Nothing could be taken out of the trail.
- **Fix:** An abort empties the pieces of uploaded trails, once it knows that none can be published. Each record keeps its number, so cursors stay valid, and no entry that was ever shown can be touched. `serve` writes the file again. A cluster changes the znodes, and replaces the archives. Encrypting the pieces under a key of the manifest would have changed a format, and freed no room.
- **Test:** The case, `RestoredAccessTest` and `ClusterStorageTest`.
- **Cost:** An abort reads the whole trail. As with the uploads themselves, the logs of ZooKeeper and of the bookies keep deleted bytes until they are compacted, or until a purge.
