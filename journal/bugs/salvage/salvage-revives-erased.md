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

The distributor now [copies all that it publishes](salvage-forgets-unanswered-erasure.md).

With the trail and the entities lost too, it still undid them (`salvage-without-the-trail`). So each manifest now has the newest 32 KiB of orders as well, about a thousand (`RecentOrders`). There is no salvage without the newest manifest.

A salvage *deleted* the decisions on lost mentions, so only the absence of a copy said that they had ended. With its mark or its copies lost from the trail, such a decision stood again after the next salvage,
once its mentions had been sent again (found by reading the code). Now `coref` revokes them, as it does [one that races a salvage](salvage-revives-a-late-decision.md), and that is an order like any other, in the record, the trail and the manifest.
So copies no longer replace earlier orders. Such a decision answers `revoked` in place of 404, and its revocation takes room among the manifest's newest orders (`SalvageTest.aDecisionThatASalvageEndedStaysSoIfThatPartOfTheTrailIsLost`).

**Test.** `SalvageTest.erasuresAndDecisionsOutlastTheirSegmentAndRevisionsAreListed` and `ordersOutlastTheLogAndAWaitingFeedHearsThatItsMentionsDidNot`; `theNewestOrdersOutlastTheTrailAndEverySegmentOfTheirShardTwice`; `OrdersTest`.

**Cost.** One more durable write for each erasure and decision. A salvage reads the whole trail, and the distributor holds all orders in memory meanwhile.
Each manifest and each outline is up to 32 KiB larger, so ZooKeeper's 16 MiB hold as few as 250 epochs before they are archived.

**No bugs,** although reading suggested them:

- A restore or an upgrade that fails after its copy appends it again. An order counts once however often it is read, so that costs only room, and less than the attempt has written anyway.
- If coref's [own revocation](salvage-revives-a-late-decision.md) fails to reach the log, and the mention is sent again meanwhile, the decision is `held`. No snapshot has shown it revoked, and it was acknowledged, so that is right.
  If the append arrives after all, the next epoch revokes it, as the first attempt would have.

## Given up

Orders that are older than the manifest's, if the trail, their segment and the shard's entities are all lost (`salvage-undoes-an-old-erasure`). The list then only has a line `orders`.
The attempt above covers a small service wholly. For a large one no fix is possible:

1. Take two services that differ only in which mention was erased. Once the later segments and the trail are lost, their disks say the same of both mentions.
2. So a salvage serves both, and undoes an erasure; or withholds both, and so every mention beneath the hole, which loses acknowledged data that can be read. Refusing to salvage serves the old epoch for good, and erases nothing more.
3. A further copy can be lost like the first two. Only the newest manifest cannot. But it would have to name every erased id for good, as sources are sent again.
   With one in 10,000 of 3 billion mentions erased that is 9 MB, which each epoch would write to ZooKeeper and each node would fetch.

Failing safe does not get round this. Once the name of the erased id is lost, any id of that shard may be the one, also an id that a feed sends next year.
A count or a digest only shows *that* one is missing, and a filter of fixed size fills up, and then erases mentions that nobody asked to erase.

In a cluster this takes every copy of a segment, of its shard's entities and of an archive of the trail. Until they are archived, the orders are in ZooKeeper with the manifest.

## A salvage asks for a backup

The proof above holds only inside the cluster: an export has the erased ids and the revoked decisions. So the gateway now refuses its consent if a segment of the record is lost, the trail has a gap,
and the manifest's orders are so many that older ones may have made room. `coref salvage --backup` appends the export's orders beside the trail, where the salvage finds them like any others.

- Checking in the distributor, which reads the whole trail anyway, would have shown the refusal as a failing epoch that is retried for ever. The gateway reads the trail for ten seconds at most, and then assumes a gap.
- Only revocations are taken, and no standing decisions: one of those may have been revoked after the export, in the lost part of the trail.
- The export has to be of this service's history, or be the one that it was restored from, since an erasure cannot be taken back.

Orders between the export and the manifest's newest thousand are still lost, unless a target of `coref backup` has them. The service then no longer knows of the erasure, so `erasures_pending` cannot count it either.
