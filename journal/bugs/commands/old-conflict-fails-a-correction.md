# An old conflict failed every correction of its row

- **Showed:** `old-conflict-fails-a-correction`, found by an independent test of receipts. `--wait` exited with 1, though the row was served.
- **Cause:** a conflict counted as old only if the same body had been its winner.
- **Fix:** it is old if its loser was listed in the earlier snapshot.
- **Test:** that case.
- **Cost:** none.
