# A salvage undid decisions and revisions, and reported no loss

**How it showed.** 20 revoked decisions were in force again, 20 were gone, and 18 mentions were served in an old revision. The list named none.

**Cause.** Older rows took the place of a lost segment's, and the salvage reported only net differences.

**Fix.** Decisions and revocations are [entered again](bug-salvage-revives-erased.md). One from before this version or a restore has only its entry in the trail, and is listed as `maybe-undone` if the record differs. Each mention whose row lies beneath a hole is listed as `maybe-older`, with its revision.
Most revisions survive now anyway, [in what is left](bug-salvage-drops-readable-rows.md). Redirects in a hole are still lost, and not listed.

**Test.** `SalvageTest.erasuresAndDecisionsOutlastTheirSegmentAndRevisionsAreListed`.

**Cost.** The list can have up to two million more lines.
