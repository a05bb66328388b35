# The users could not be listed with a voter down, unless somebody had listed them before

- **Showed:** `saved-users-nobody-listed`, found by a tester of [the last fix](saved-users-not-listed.md). A revocation got a 503 while one of three voters was away. That one returned, another left, and the listings and exports got a 503.
- **Cause:** only a request raised the durable mark, and none came while all three were up.
- **Fix:** each gateway looks once a second whether the table is above the mark, and then tries to raise it (`AccessStore.makeUsersDurable`).
- **Test:** `UsersTest.aChangeOnTwoDisksIsInForceButIsNotShown`, and `StorageFaultsTest`, the story of three nodes. That also shows again that a reader of the trail alone brings an abandoned record to light.
- **Cost:** a thread, and three reads of ZooKeeper a second, on each node. All three voters have to be up together for a few seconds.
