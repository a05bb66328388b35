# The trail showed an entry that was on two disks, and then lost it

**How it showed.** `audit-entry-on-two-disks`, found by the tester who checked the promises. With one of three voters away, a revocation got a 503, and the trail showed its entry.
The two other disks were lost. The entry was gone, a later one took its number, and a follower's cursor skipped that.

**Cause.** Writers [wait for three disks](bug-two-of-three-disks.md), but readers were given all that a majority had committed.

**Fix.** A znode names a transaction up to which all are on three disks (`DurableMark`). Only records up to it are shown, counted in `end`, or archived. A writer raises it before it confirms, and waits until the mark is on three disks too,
so nothing confirmed is ever hidden. A reader that finds records above it tries to raise it, and else gives those below. A wait in each read lost to this: the trail could not be read while a voter is away.

**The rest of the class,** by reading the code.

- Requests for a purge, a refit, a retry and a salvage, and the count of erasures, were acknowledged on two disks if a voter left just after their audit entry. They now wait (`ThreeDisks.commit`).
- The archiver could copy records that were then lost, and delete others that had taken their numbers.
- A process remembered that it had made the trail's znodes, although they can be lost too.
- Orders are records of the trail. Epochs and tickets wait already.
- The table of users is left as it is. A revocation has to take effect on two disks, and the list of users has to agree with the 401. It gets a 503 until it is on three.

**Test.** `StorageFaultsTest.threeNodesConfirmOnlyWhatOutlastsTwoOfTheirDisks`, and the case.

**Cost.** Two more transactions of ZooKeeper for each audit record, and one for each of those requests. While a record cannot reach a third disk, it is hidden, and the last page takes four seconds.
