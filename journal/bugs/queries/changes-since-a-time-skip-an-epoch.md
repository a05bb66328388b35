# Changes since a time can skip an epoch

**Found by** an independent test of the clients and queries.

**How it showed.** Epochs were dated up to 85 ms before they could be read, and once 9 s on a cluster under faults.

**Cause.** A manifest gets its time before it is stored and published.

**Fix.** After each publish the distributor records the time, and the next epoch copies that into the epoch's summary. A time names an epoch only from then on. If the distributor dies in between, its successor records a later time, so a follower may get an epoch twice but never misses one.

A snapshot's own `published_at` still names it, since programs pass that back. So that one millisecond remains. Dating the manifest ahead and waiting was ruled out, since no margin covers a publish that stalls.

**Test.** `changes-since-a-time-skip-an-epoch`, and `MentionChangesTest.aTimeAtWhichAnEpochWasStillBeingPublishedStandsForTheOneBefore`.

**Cost.** Two reads and one write of ZooKeeper for each epoch, and a read for each request that names a time.

**That millisecond** was then narrowed to the date's own microsecond, since a client's clock can fall into it: `MentionChangesTest.onlyTheExactDateOfASnapshotNamesItBeforeItCouldBeRead`.
