# A restart that had waited for its lock acted on an old check

**Found by** the tester of the fixes to clusters.

**It showed** once: two of four nodes were down, after a paused command had outwaited a second one.

**Cause.** Our own fix took the lock again, and went on.

**Fix.** It then waits for a sound cluster first.

**Test.** The case of this name.
