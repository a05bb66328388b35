# `resolve` wrote TSV under the name of another format

- **Showed:** a lead of an independent test of the fixes to input, with `.jsonl`, `.xlsx` and `.csv.gz`.
- **Cause:** every unknown ending meant TSV.
- **Fix:** `.jsonl` is NDJSON, and the endings of other formats are refused before the work.
- **Test:** `AssignmentFormatTest`.
- **Cost:** none.
