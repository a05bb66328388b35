# A stalled gateway stored rows of a killed replacement

**Found by** our own reading, and listed as a known issue of 0.4.0.

**It showed** with a gateway that was held between the fence and its append: its row outlasted the next replacement.

**Cause.** The fence and the log were two stores.

**Fix.** [The log checks the fence once the stream is open, and the next replacement seals all streams](../../replacing-a-source.md#a-late-request-of-a-killed-replacement).

**Test.** The case of this name, and `StorageContract.noAppendIsStoredOnce…` on local files and on a cluster.
