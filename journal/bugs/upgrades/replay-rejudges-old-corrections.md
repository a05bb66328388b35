# A replay judged an earlier version's corrections by today's rule

**Found by** an independent test of the fixes to input.

**How it showed.** `26e3fa91` took five corrections between two backups, each with a new surname and passport. A later version restored a time after them, exited with 0, and served the five old rows. The corrections were listed as conflicts.
A salvage after the upgrade changed 25 of 150 ids in the same way, and did not list 8 of them.

**Cause.** A replay asked `PartyComparison` again, and that had become stricter. The log does not say which rows were taken.

**Fix.** If the log may be of another rule, [the verdicts are read from a later snapshot](../../verdicts-in-a-replay.md). A salvage reads them from what survives. The model's format is now 36, which marks the present rule.

**What no salvage can tell.** An epoch's verdicts are in the same file as the bodies that it stored. If that file is lost whole and no backup has it, today's rule decides, and the id is listed as `maybe-older`. A backup after the upgrade ends that risk.

**Test.** `replay-rejudges-old-corrections`, `PastVerdictsTest` and `RuleVersionTest`.

**Cost.** A restore to a time in an earlier version's log of tables also fetches the record of the next whole snapshot, and writes the log once more. It is refused if a verdict cannot be told.
