# A late decision's note could lie on the disks uncounted

**How it showed.** A tester of the core read it in the code. A gateway finds both mentions of a decision, and is paused. One is erased and purged. Then the gateway appends the decision.

**Cause.** The epoch dropped the decision, but counted nothing. The note had passed through the log, `erasures_pending` stayed 0, and no purge was due.

**Fix.** A decision on a mention that an earlier pass has erased counts as one more erasure, as a body that is sent again does.

**Test.** `ErasureTest.aNoteThatReachesTheLogAfterItsMentionsErasureIsOneMorePendingErasure`.

**Cost.** An erasure whose decisions are deleted in a later pass counts twice until its purge.
