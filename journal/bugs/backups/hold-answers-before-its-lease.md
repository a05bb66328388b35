# `hold=true` answered before its lease was stored

**Found by** reading.

**How it showed.** A client could get a 200 for `?hold=true`, and a 410 for that epoch soon after.

**Cause.** There were three gaps. The gateway wrote the lease in the background, and only logged a failure. `coref serve` kept it in memory until the collector's next round. And the collector read the leases some time before it retired epochs, so it missed one that came in between.

**Fix.** The request waits for the lease, and then checks that the epoch is still retained: else it gets a 503 or a 410. A retirement lists the leases itself. In ZooKeeper a new lease raises the version of their folder, which the retirement's transaction checks; in `serve` both take one lock.

The lease does not wait for a third disk, since an export has to work while one of three voters is down. If it is lost with two disks, the next renewal takes it again.
A stream does not wait for its lease: it confirms nothing before its end.

**Test.** `StorageContract.aLeaseHoldsFromItsFirstMomentOrSaysThatItIsTooLate`, on both kinds of storage.

**Cost.** Such a request takes a round trip to ZooKeeper's leader, and can get a 503 during an election. A retirement that meets a new lease is repeated in the next round.
