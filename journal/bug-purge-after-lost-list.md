# Once an old salvage's list was lost, no purge could succeed

- **Showed:** the erasure stayed pending for good.
- **Cause:** the purge insisted on copying the list.
- **Fix:** after four failed tries, which take over a minute, it goes on with a list that says `list-lost`.
- **Test:** the case.
- **Cost:** Nodes that hold the only copies and are away for that long lose the list, which is only a report.
