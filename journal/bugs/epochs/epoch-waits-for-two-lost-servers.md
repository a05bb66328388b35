# An epoch waited for two lost servers, though a third node had their files

- **Found by:** a run of `bench/ladder/soak` on eight local nodes.
- **Showed:** after two nodes that served one shard were killed, the next epoch began 9 s late, when their sessions ended.
- **Cause:** the wait for a shard's servers is meant for workers that are starting. Only a successor with an attempt to continue skipped it.
- **Fix:** nobody waits if most workers answer and each shard has one with its files, unless workers have lately run out of memory.
- **Test:** `ResidentFaultsTest.noEpochWaitsForTheTwoServersOfAShardWhoseThirdOwnerIsUp`.
- **Cost:** a cluster's first pass after a start may begin with fewer workers.
