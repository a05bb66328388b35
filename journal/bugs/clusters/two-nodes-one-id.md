# A second node with another's id stored data that no drain or purge knew of

**Cause.** It was refused as a member only in its log, and ran its bookie all the same. Drains and purges go by the id.

**Fix.** A node starts no bookie before it has been admitted under its id. With a live namesake it runs no bookie or server, and exits with 2 after two sessions' time. `drain --dir` compares the address.
If a node takes over the id of one that is down, purges go on waiting for the earlier disk, as `ID@ADDRESS`.

**Test.** `emptyFoldersAreFoundedOnceAndStrangersStayOut`.

**Cost.** A new node's bookie and server start a second or two later.
