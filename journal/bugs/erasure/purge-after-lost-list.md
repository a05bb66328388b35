# Once an old salvage's list was lost, no purge could succeed

- **Showed:** the erasure stayed pending for good.
- **Cause:** the purge insisted on copying the list.
- **Fix:** after three failed tries and 35 s of waiting, it goes on with a list that says `list-lost`. Four tries waited 75 s, and on a busy machine the purge then missed its two minutes.
- **Test:** the case.
- **Cost:** Nodes that hold the only copies and are away for that long lose the list, which is only a report.
