# The feed omitted the erasure of a returning mention

**Found by** the check of a record against the promises.

**It showed** when a withdrawn mention was sent again and erased in one epoch.

**Cause.** Whether it was withdrawn was asked only after the send. It had left no entity either.

**Fix.** It is asked before the epoch's commands too.

**Test.** The case of this name.
