# Two nodes stopped a dense cluster

**Found by** the testers' run on real machines.

**It showed** on 12 nodes of 3 million mentions: two were destroyed, no epoch came, and one query in seven failed.

**Cause.** The derived tables had dropped to two copies unasked.

**Fix.** [They keep a third, in the reserve](../../a-third-copy-in-the-reserve.md).

**Test.** `ThirdCopyLoanTest`, `DiskBudgetTest`, and the case `third-copy-makes-room-for-a-purge`.
