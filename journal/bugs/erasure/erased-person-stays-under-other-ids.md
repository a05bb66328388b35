# An erased person stayed under other ids (open in part)

**Found by** the testers' report on the manual's promises.

**How it showed.** After the manual's steps and a purge, readers got her record from the conflicts, and an admin's export had her withdrawn row.

**Cause.** Erasure is by id, and nothing led to a body that is not served.

**Fix.** `erase --wait` and `--find` search those bodies. Erasing one still ends its id, also a stranger's: see [the design](../../erasing-unserved-bodies.md).

**Test.** `erased-person-stays-under-other-ids`, `eraser-is-shown-unserved-bodies`. `erasing-a-conflict-ends-a-strangers-id` is expected to fail.
