# The list of lost files did not fit in ZooKeeper

- **Found by:** the testers' report on timers, by reading.
- **Showed:** not on a running system. With 200 nodes down and 4,000 files lost, it has over 16 MiB, so no loss would be listed.
- **Cause:** each file named every node that was down.
- **Fix:** each list of nodes is stored once. The earlier form is still read.
- **Test:** `DataLossTest`.
