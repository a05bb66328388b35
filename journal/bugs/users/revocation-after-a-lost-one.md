# A confirmed revocation did not hold at one node, which then undid it everywhere

- **Showed:** `revocation-after-a-lost-one`, found by a tester of the fix of [a hidden pause](../clusters/suspended-machine.md). A change of users reached two disks of three, got a 503, and was lost with them. A gateway that had read it took the next change for the same one.
- **Cause:** a table was known by its znode's version, which a lost write leaves to the next.
- **Fix:** each table has a stamp, a child with a random name. A read checks that it is there, and a change deletes it, so both fail on any other table. The gateway's copy is compared by its bytes.
- **Test:** `ClusterStorageTest.aChangeOfUsersIsStoredWithItsAuditRecordOrNotAtAll`.
- **Cost:** a small table is stored in chunks too, so a change writes three znodes more.
