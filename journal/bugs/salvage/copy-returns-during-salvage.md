# A salvage dropped mentions of which a copy had returned, and said that it gave up nothing

- **Showed:** `copy-returns-during-salvage`, found by a tester of the operator's tools. 6,355 of 60,000 were gone.
- **Cause:** the loss was checked only before the rebuild, and left the list while that went on.
- **Fix:** the distributor looks again before it publishes, and drops the salvage if a copy is back. Until the attempt has ended, what it gives up stays listed.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** a copy that returns during a salvage is used only once that attempt has run to its end. One that returns while the epoch is being published is given up, and listed.

## When the copy was itself damaged

- **Showed:** found by reading the code. Of three entries of the log two were damaged, and a copy that lacked only one returned. The salvage gave up both.
- **Cause:** the second look asked only whether the ledger was still lost, and it was.
- **Fix:** the distributor notes a hash of each part of the lost ledgers that it can read. If there is a new one before it publishes, the salvage begins again, under the same consent.
- **Test:** `EpochLoopTest.aSalvageUsesAPartialCopyThatReturnsMeanwhile`.
- **Cost:** the distributor reads what is left of the lost ledgers twice, by itself.
