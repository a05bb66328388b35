# Manifests outgrew ZooKeeper, and a long retention killed the voters

**How it showed.** On real voters, a manifest of 8,000 shards and 23 MB was never published. With 500 shards, a voter ran out of memory once 360 epochs were retained.

**Cause.** Each manifest was one znode, which takes 16 MB at most, and all that were retained stayed in the voters' heaps.

**Fix.** With each publish, the oldest manifests beyond 16 MB move to blobs, and ZooKeeper keeps their ids. A manifest of over 1 MB is stored in parts. See `ManifestZnodes`.

The newest two stay in ZooKeeper on purpose. In a blob, the newest would be lost with three bookies, and with it everything that a salvage now saves.

**Test.** `ClusterStorageTest.manifestsOfAnySizeArePublishedAndOnlyTheNewestStayInZooKeeper`.

**Cost.** Two new forms of znode. Beyond the 16 MB, a publish also writes a blob, and an old epoch's first read fetches one. A voter's heap has to hold three of the newest manifests.
If all copies of such a blob are lost, its epoch cannot be read, and a new distributor keeps the blobs that it may name until it is retired.

**A lost archive, found in review.** A salvage reads older manifests, and failed for ever on a lost one, since no epoch is retired while a salvage is due. It now passes that epoch over (`SalvagerTest`).
The collector stopped at it, and so trimmed no log and ended no purge for the length of the retention. It now spares only what that manifest may name (`EpochLoopTest.aManifestThatCannotBeRead...`).
