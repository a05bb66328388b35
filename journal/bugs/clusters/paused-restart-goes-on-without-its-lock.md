# A paused restart went on without its lock

**Found by** the tester of the operator's tools.

**It showed** on four nodes: a second command was let in, and both restarted a node at once.

**Cause.** The lock ended with the command's session, and was never looked at again.

**Fix.** The command makes sure of the lock before each restart.

**Test.** The case of this name.
