# A salvage dropped the search that its snapshot had left

- **Showed:** `salvage-of-an-unsettled-epoch`, found by a tester reading the code. A bank that was being merged in steps stayed two entities, of 13,000 and 5,000, although the salvage lost no row.
- **Cause:** on a damaged shard the repair drops the entities that were left for the next search, and the marks of a merge, since any of them may be missing or out of date.
- **Fix:** as [after a restore](../restores/restore-of-an-unsettled-epoch.md): if the record was damaged while any search was left, a refit follows, whose review searches from every entity.
- **Test:** `SalvageTest.aSearchThatWasLeftToALostShardIsMadeUpForByARefit`.
- **Cost:** that refit. Its review may split an entity that a lost mention held together, before that is sent again. The feed of changes tells of it.

## Two other suspicions, which are no bugs

- **After a salvage nodes stay in `refilling`, and a drain waits.** The snapshots from before still name the lost ledgers, which therefore do lack their copies. Both end when those snapshots are retired (`drain-after-a-salvage`).
  To end them sooner, the ledgers would have to be deleted or the retention cut short, and a copy that returns meanwhile could no longer be exported.
- **A salvage leaves a dead distributor's claim on a restore standing.** It does not: `StagedRestoreTest.aSalvageOfTheLogWithdrawsTheClaimOfAnAbortedRestore`. While epochs wait for consent, the claim stands, and an abort is not confirmed.
