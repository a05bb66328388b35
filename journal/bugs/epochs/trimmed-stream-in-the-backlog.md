# A gateway counted a trimmed stream as waiting

**How it showed.** A tester of the core read it in the code. `/v1/backlog` stayed above 0 under a steady feed.

**Cause.** Cuts leave a trimmed stream out. A gateway that had missed the epochs which still listed it looked for such streams only when it ended one: after 10 idle seconds, or 32 MiB.

**Fix.** It also looks every two seconds while it appends.

**Test.** `ClusterStorageTest.aTrimmedStreamLeavesTheBacklogThoughTheFeedNeverPauses`.

**Cost.** One read of ZooKeeper in two seconds for each stream that waits.
