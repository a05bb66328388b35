# Two drains at once left two nodes in service

- **Showed:** `drains-at-once`, found by a tester of the operator's tools. All ingest got 503.
- **Cause:** each checked a cached view, and then marked its node with no condition.
- **Fix:** the mark is made in a transaction that fails if another drain has begun since the list was read.
- **Test:** `BookieFaultsTest.aDrainCountsThoseThatItsViewDoesNotShowYet`.
- **Cost:** none.
