# An upgrade still moved a mention of a settled snapshot

- **Showed:** `upgrade-takes-an-entity-apart`, found by a tester of the operator's tools. One of 30,000 had another entity in the first epoch.
- **Cause:** a settled snapshot can also hold a few marks for expanding sub-entities, which [the first fix](upgrade-moves-mentions.md) left.
- **Fix:** the upgrade drops those too.
- **Test:** `SnapshotRebuilderTest.norDoesItTakeAnEntityApart`.
- **Cost:** those sub-entities stay as they are until new mentions or a refit mark them again.
