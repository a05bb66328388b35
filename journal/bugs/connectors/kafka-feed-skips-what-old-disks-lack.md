# A feed went on behind records that an old copy of the disks lacked

- **Found by** an independent test of the feeds.
- **Showed:** exit 0, with 40 of 60 records held.
- **Cause:** the offset's barrier was from before the records were sent, and only its epoch was compared, which a copy reaches too.
- **Fix:** the service keeps a version vector, with a counter for each process of a gateway. Between sending and committing, a feed takes a barrier that raises one. Processes that start on a copy count under new ids, so the copy never catches up.
- **Rejected, on paper:** one counter for the service, which other feeds would advance. A note for each run, since frequent feeds would evict those of rare ones.
- **Test:** `kafka-feed-skips-what-old-disks-lack`, `kafka-old-disks-catch-up`.
- **Cost:** two requests and a small durable write for each window that has records. A feed that has not run during 4,096 starts of gateways gets a false alarm. A copy that is both taken and put back between two barriers of one run is not noticed.
