# A part that died near the end was not taken over

**Found by** the tester of clients and connectors.

**It showed** with two parts: one was killed five seconds before the other finished, which exited with 0. Half of the mentions were stored.

**Cause.** A client left once it had seen the other runs' heartbeats change.

**Fix.** A client leaves only when every share is acknowledged, as those of `--replace` did. So each waits for the slowest, which [we had rejected for speed](../../notes-of-senders.md#a-part-that-was-killed). The load itself takes no longer.

**Test.** The case of this name.
