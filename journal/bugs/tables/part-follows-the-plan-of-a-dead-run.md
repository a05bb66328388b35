# A part followed the plan of a dead run

**Found by** the tester of the fixes to the record.

**It showed** after part 0 had been killed, and another list had replaced the source: part 1 exited with 0, and nobody withdrew.

**Cause.** Our own change. A run counted as alive until this client had watched its note for long enough.

**Fix.** In a replacement, only a run counts whose heartbeat was seen to change.

**Test.** The case of this name.
