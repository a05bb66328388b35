# Some actions left no audit entry

**How it showed.** A restore, its abortion, a refit, a retry of the quarantine and a repeated erasure left none. A second restore overwrote who had imported an entry.

**Cause.** They were never written.

**Fix.** They are, before the action. `imported.before` lists the earlier importers, up to 32.

**Test.** `UsersTest`: `aRefitARetryAndARepeatedErasureLeaveEntries`, `anEntryKeepsEverybodyWhoImportedIt`; `RestoreTest.theAuditTrailComesBackOnceAndSaysThatItWasImported`.

**Cost.** These requests get a 503 while the trail cannot be written.
