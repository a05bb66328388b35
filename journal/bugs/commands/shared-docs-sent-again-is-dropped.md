# `--shared-docs` had no effect on lines that were sent again

- **Showed:** `shared-docs-sent-again-is-dropped`, found by an independent test of receipts. The mention stayed in the filing of its source.
- **Cause:** bodies that differ only in that prefix were repeats of each other.
- **Fix:** outside loads, the bare filing wins in either order.
- **Test:** that case.
- **Cost:** once `--shared-ids` has renamed the filings of NDJSON, going back needs that option too.
