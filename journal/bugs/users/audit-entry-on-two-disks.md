# The trail showed an entry that was on two disks, and then lost it

**How it showed.** `audit-entry-on-two-disks`, found by the tester who checked the promises. With one of three voters away, a revocation got a 503, and the trail showed its entry.
The two other disks were lost. The entry was gone, a later one took its number, and a follower's cursor skipped that.

**Cause.** Writers [wait for three disks](../voters/two-of-three-disks.md), but readers were given all that a majority had committed.

**Fix.** A znode names a transaction up to which all are on three disks (`DurableMark`). Only records up to it are shown, counted in `end`, or archived. A writer raises it before it confirms, and waits until the mark is on three disks too,
so nothing confirmed is ever hidden. A reader that finds records above it tries to raise it, and else gives those below. A wait in each read lost to this: the trail could not be read while a voter is away.

**The rest of the class,** by reading the code.

- Requests for a purge, a refit, a retry and a salvage, and the count of erasures, were acknowledged on two disks if a voter left just after their audit entry. They now wait (`ThreeDisks.commit`).
- The archiver could copy records that were then lost, and delete others that had taken their numbers.
- A process remembered that it had made the trail's znodes, although they can be lost too.
- Orders are records of the trail. Epochs and tickets wait already.
- A revocation takes effect on two disks, and gets a 503 until it is on three. But `GET /v1/users` and `/v1/restrictions` showed it, so an admin could take it for saved, and see the token work again after two disks were lost (P129, P144).
  They now get a 503 until the newest table is on three (`readDurableUsers`). Showing the table before it would hide what is in force. Without such a change they are answered while a voter is away.

**Test.** `StorageFaultsTest.threeNodesConfirmOnlyWhatOutlastsTwoOfTheirDisks`, and the case.

**Cost.** Two more transactions of ZooKeeper for each audit record, and one for each of those requests. While a record cannot reach a third disk, it is hidden, and the last page takes four seconds.
If it is a change of users, they cannot be listed meanwhile, and no export can be made.
