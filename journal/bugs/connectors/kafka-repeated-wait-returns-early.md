# A second run of a Kafka feed waited for nothing

- **Showed:** `kafka-repeated-wait-returns-early`, found by an independent test of the clients and connectors. It exited with 0 at epoch 0, with 200,000 mentions waiting.
- **Cause:** it asked only the gateways that had acknowledged something in this run.
- **Fix:** all clients wait by the [barrier and receipts](../../barriers-and-receipts.md) of the service. A barrier covers every sender.
- **Test:** that case.
- **Cost:** none. A run has no receipts of an earlier one, so it does not report the conflicts of records that it did not send.
