# A salvage undid erasures and revocations

Also `salvage-forgets-orders`, and bug 33 of the checker.

**How it showed.** With a segment lost, the older rows beneath it counted again: 19 of 100 erased mentions were served, and the total of the loss was too low by as many.
With a ledger of the log lost, an acknowledged erasure and a revocation vanished unlisted.

**Cause.** An erasure or a decision was stored only in the log, and then only in one segment.

**Fix.** A gateway copies each to the store of the audit trail, after the log has it and before the 200 (`Orders`). The trail's own entries would not do, since a refused request has one too.
The repair of the record erases those ids again (`ErasureRepair`) and enters the decision events again, before anything is counted. After a loss in the log they are appended again.
An upgrade and a restore copy those that they find. An erasure that has only its entry in the trail is repeated if a body has come back that no entity's row lists, and else listed as `maybe-erased`.
If part of the trail is lost as well, every body that no entity lists is erased. With the entities lost too, nothing is left that knows of the erasure: the list then has a line `orders`, and `salvage-without-the-trail` shows it.

**Test.** `SalvageTest.erasuresAndDecisionsOutlastTheirSegmentAndRevisionsAreListed` and `ordersOutlastTheLogAndAWaitingFeedHearsThatItsMentionsDidNot`.

**Cost.** One more durable write for each erasure and decision. A salvage reads the whole trail, and the distributor holds all orders in memory meanwhile.
