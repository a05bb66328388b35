# A paused gateway's late append left erased bytes

**How it showed.** A gateway froze before the first entry of a stream, and woke after the mention had been erased and purged. Three bookies stored it, and no erasure was pending.

**Cause.** Bookies refused late blobs by their epoch, but a stream's id has none. And a bookie that had just started refused nothing.

**Fix.** Once there has been a purge, a bookie takes the first entry of a stream only if ZooKeeper has that ledger, be it from a gateway or from a rebuild. It learns of the last purge before it listens. Putting the purge into the stream's id lost: it would refuse live streams, and leave too few random bits.

**Test.** `ClusterStorageTest.aBookieDropsAndThenRefusesTheBlobsOfAPurgedEpoch`.

**Cost.** After the first purge, one read of ZooKeeper's for each new stream on each of its bookies.
