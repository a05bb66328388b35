# A salvage undid decisions and revisions, and reported no loss

**How it showed.** 20 revoked decisions were in force again, 20 were gone, and 18 mentions were served in an old revision. The list named none.

**Cause.** Older rows took the place of a lost segment's, and the salvage reported only net differences.

**Fix.** Decisions and revocations are [entered again](salvage-revives-erased.md). An upgrade and a restore copy those that they find (`OrderKeeper`), [before they are published](../restores/restore-loses-its-orders.md). One that has only its entry in the trail is listed as `maybe-undone` if the record differs. Each mention whose row lies beneath a hole is listed as `maybe-older`, with its revision.
Most revisions survive now anyway, [in what is left](salvage-drops-readable-rows.md). Redirects in a hole are made again from the feed of changes, where that survives. The list names each shard that may have lost redirects, older bodies or changes. An old redirect that closes a circle leads nowhere.

**Open:** a retired id answers 404 if its redirect and its row of the feed are both lost. Those are the only two places that name it, so no salvage can tell where it led, and a further copy could be lost as they were.
The answer is "unknown", and never somebody else: [the id is not given out again](salvage-reuses-ids.md). `SalvageTest.retiredIdsAreUnknownOnceTheirRedirectsAndTheFeedAreBothLost` shows it.

**Test.** `SalvageTest.erasuresAndDecisionsOutlastTheirSegmentAndRevisionsAreListed`, `aRestoresErasuresAndDecisionsOutlastTheirSegment` and `redirectsInALostBlockAreMadeAgainFromTheFeed`; `UpgradeTest`.

**Cost.** The list can have up to two million more lines. An upgrade and a restore pass all erased ids and decisions through the distributor's memory.
