# A repeated draw lets the earlier load win

**Found by** the tester of clients and connectors.

**It showed** when the answer to a command's first request was lost, and a second command ran before the retry: 20 of 20 corrections were undone.

**Cause.** Each try of `POST /v1/loads` draws a new, higher number.

**Fix.** **Open.** The service has to remember a key of the command. Its notes could, but every command would then rewrite one document in ZooKeeper.

**Test.** The case of this name is expected to fail.
