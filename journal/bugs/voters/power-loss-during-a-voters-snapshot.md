# A voter gave up sound files after a loss of power during its snapshot

- **Found by:** a check of 0.4.0, and the testers' report on known bugs, which found the cause.
- **Showed:** "Cannot load this voter's files". After three such losses a cluster of three did not return.
- **Cause:** ZooKeeper loads a whole `snapshot.X.tmp`, and our guard then opened `snapshot.X`.
- **Fix:** such files are deleted before anything is read. Nothing was acknowledged on their word. Renaming them would have trusted a file that was never synced.
- **Test:** `FailStopTxnLogTest` cuts that file at every byte, and the case of this name.
- **Cost:** none.
