# A wiped node inherited its drain

**Found by** the tester of the fixes to clusters.

**It showed** when a drained node was wiped and started within `--lost-after`: it stayed out of service.

**Cause.** Our own fix cleared the flag only if the id was no member any more.

**Fix.** A new disk ends any finished drain.

**Test.** The case of this name.
