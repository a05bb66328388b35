# Python raised no Conflict for a filing

- **Showed:** `python-misses-a-conflict-of-a-filing`, found by an independent test of suspected losses. 10 of 20 mentions were not served.
- **Cause:** the client took each line's own `id` for that of its mentions.
- **Fix:** the service finds the conflicts, by its [barrier and receipts](../../barriers-and-receipts.md).
- **Test:** that case.
- **Cost:** 11 bytes for each mention, in a temporary file.
