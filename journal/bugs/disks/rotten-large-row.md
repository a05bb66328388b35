# A bad bit in a large row made the epochs fail, with nothing listed as lost

- **Showed:** `rotten-large-row`, found by a tester of the core. Each merge of that file failed, also after a restart.
- **Cause:** a cursor [loads a large row only when asked](../decisions/chain-outgrows-heap.md), and that read was the one which neither fetched the file again nor reported it.
- **Fix:** it does both.
- **Test:** `SegmentCacheTest.soDoesOneThatMeetsItInALargeRow`.
- **Cost:** none.
