# A salvage dropped mentions of which a copy had returned, and said that it gave up nothing

- **Showed:** `copy-returns-during-salvage`, found by a tester of the operator's tools. 6,355 of 60,000 were gone.
- **Cause:** the loss was checked only before the rebuild, and left the list while that went on.
- **Fix:** the distributor looks again before it publishes, and drops the salvage if a copy is back. Until the attempt has ended, what it gives up stays listed.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** a copy that returns during a salvage is used only once that attempt has run to its end. One that returns while the epoch is being published is given up, and listed.
