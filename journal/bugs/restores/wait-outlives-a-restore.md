# A wait ended with success at a restored service

- **Showed:** `wait-outlives-a-restore`, found by an independent test of suspected losses. None of 10,000 mentions was held.
- **Cause:** clients took any epoch from E+2 on as proof, and a restore skips epochs.
- **Fix:** the [barrier and receipts](../../barriers-and-receipts.md) name the history, and the service calls them lost after a restore or a salvage. A command that does not wait, and a Kafka feed before each commit, check their first receipt.
- **Test:** that case; `LoadsTest.anotherServiceCallsBarriersAndReceiptsLost`.
- **Cost:** the client fails even if the backup had all of its mentions.
