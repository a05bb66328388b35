# An export from a time passed a fork

**Found by** the tester of clients and connectors.

**It showed** after a restore: the API answered 410, and `export --from TIME --history H` exited with 0.

**Cause.** The command turned the time into an epoch without naming the history.

**Fix.** It names the history there too.

**Test.** The case of this name.
