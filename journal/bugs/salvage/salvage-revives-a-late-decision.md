# A second salvage revived a decision that had raced the first

**How it showed.** Found by reading the code. A decision reaches the log after a salvage has given up its mention, so `coref` revokes it. The mention is sent again. After a second salvage, of the decisions' shard, it was `held`.

**Cause.** The decision had [a copy](salvage-forgets-unanswered-erasure.md). Its revocation had none, since it had never been in the log.

**Fix.** Before such an epoch is published, `OrderKeeper` treats the revocation as a gateway would: it appends it to the log, and then copies it. So the copy is true even if that attempt at the epoch fails.

**Test.** `SalvageTest.aDecisionThatRacedASalvageStaysRevokedAfterTheNext`.

**Cost.** Such an epoch scans the decisions once, and another epoch follows it.
