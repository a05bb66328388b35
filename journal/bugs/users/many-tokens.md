# Users within the documented limit ran the voters out of memory

**How it showed.** `many-tokens`: a voter ended after 3,513 of 10,000 users.

**Cause.** Every change wrote the whole table in one transaction, and a voter keeps its last 500 in memory.

**Fix.** `ChunkedZnode` cuts a table of over 32 KiB by its content, into children that are named by their hashes. A change writes the list and the chunks that differ, still in one transaction with its audit entry.
A gateway fetches only the chunks that it lacks. One znode for each user would have made the store know what a user is, and a gateway list 20,000 children after each change.

**Test.** `ClusterStorageTest.aChangeOfUsersIsStoredWithItsAuditRecordOrNotAtAll`.

**Cost.** A large table has a new layout in ZooKeeper, from its first change on. The gateway that makes a change still serializes and hashes all of it.
