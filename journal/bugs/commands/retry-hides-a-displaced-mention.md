# A retry hid that a mention had displaced another

- **Showed:** `retry-hides-a-displaced-mention`, found by an independent test of receipts. After a lost answer, `--wait` exited with 0.
- **Cause:** the retry's receipt named a snapshot that already had the conflict, so it counted as old.
- **Fix:** a barrier comes with a receipt of no mention. Both clients take one before their first request.
- **Test:** that case.
- **Cost:** one more request for each `--wait`.
