# An erasure hid a new conflict

- **Showed:** `erasure-hides-a-new-conflict`, found by an independent test of the clients and connectors. `--wait` exited with 0, though its correction had lost.
- **Cause:** clients subtracted two snapshots' totals of conflicts.
- **Fix:** the service looks up the sender's own mentions, by its [barrier and receipts](../../barriers-and-receipts.md).
- **Test:** that case; `LoadsTest.aReceiptTellsOfItsOwnConflictsOnlyAndAgainForARepeat`.
- **Cost:** a file with a mention that has lost now exits with 1 in every run.
