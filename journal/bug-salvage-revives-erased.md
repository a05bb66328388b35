# A salvage undid erasures and revocations

Also `salvage-forgets-orders`, and bug 33 of the checker.

**How it showed.** With a segment lost, the older rows beneath it counted again: 19 of 100 erased mentions were served, and the total of the loss was too low by as many.
With a ledger of the log lost, an acknowledged erasure and a revocation vanished unlisted.

**Cause.** An erasure or a decision was stored only in the log, and then only in one segment.

**Fix.** A gateway copies each to the store of the audit trail, after the log has it and before the 200 (`Orders`). The trail's own entries would not do, since a refused request has one too.
The repair of the record erases those ids again (`ErasureRepair`) and enters the decision events again, before anything is counted. After a loss in the log they are appended again.
An upgrade and a restore copy those that they find. An erasure that has only its entry in the trail is repeated if a body has come back that no entity's row lists, and else listed as `maybe-erased`.
If part of the trail is lost as well, every body that no entity lists is erased. 
The tester of the operator's tools found that an upgrade copied only what the old *snapshot* had, so revocations that waited in the old log were undone by a later salvage (`salvage-after-an-upgrade`). It now copies from its first epoch, just before that is published (`UpgradeTest.anErasureThatWaitsInTheOldLogIsKeptForASalvage`).

The distributor now [copies all that it publishes](bug-salvage-forgets-unanswered-erasure.md).

**Open** (`salvage-without-the-trail`): with the entities lost too, the list only has a line `orders`. Why no fix is possible:

1. Take two services that differ only in which mention was erased. Once the later segments and the trail are lost, their disks say the same of both mentions.
2. So a salvage serves both, and undoes an erasure; or withholds both, and so every mention beneath the hole, which loses acknowledged data that can be read. Refusing to salvage serves the old epoch for good, and erases nothing more.
3. A further copy can be lost like the first two. Only the newest manifest cannot, since there is no salvage without it. But it would have to name every erased id for good, as sources are sent again,
   and it is written whole by each epoch and held by each node: its size must not grow with the data.

Failing safe does not get round this. Once the name of the erased id is lost, any id of that shard may be the one, also an id that a feed sends next year.

- A count or a digest of the orders in the manifest only shows *that* one is missing, which the line `orders` says already. To be safe the service would then have to withhold every mention of the shard that it cannot vouch for, and take no new one there, for good.
- A filter of fixed size fills up, and then erases mentions that nobody asked to erase.
- The ids themselves do work, and so would the revocations. But with one in 10,000 of 3 billion mentions erased they take some 9 MB, which each epoch would write to ZooKeeper and each node would fetch.
- **Not tried:** only the newest few thousand orders in the manifest. That would cover a small service wholly, and leave a large one as it is.

In a cluster this takes every copy of a segment, of its shard's entities and of an archive of the trail. Until they are archived, the orders are in ZooKeeper with the manifest.

**Test.** `SalvageTest.erasuresAndDecisionsOutlastTheirSegmentAndRevisionsAreListed` and `ordersOutlastTheLogAndAWaitingFeedHearsThatItsMentionsDidNot`.

**Cost.** One more durable write for each erasure and decision. A salvage reads the whole trail, and the distributor holds all orders in memory meanwhile.
