# An erased person stayed under other ids

**Found by** the testers' report on the manual's promises.

**How it showed.** After the manual's steps and a purge, readers got her record from the conflicts, and an admin's export had her withdrawn row.

**Cause.** Erasure is by id, and nothing led to a body that is not served.

**Fix.** `erase --wait` and `--find` search those bodies, and `--unserved` erases them without their id: see [the design](../../erasing-unserved-bodies.md).

**Test.** `erased-person-stays-under-other-ids`, `unserved-bodies-are-erased-alone`.
