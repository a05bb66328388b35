# Smaller slips of the commands

- **Showed:** Parquet bytes that are not UTF-8 were changed; a column headed `#` was dropped; `ingest` of nothing exited 0; a pipe was sent unchecked; a forged Parquet page exhausted the heap; a glob on Spark failed on `_SUCCESS`; a 400 gave exit 1; `--encoding` was ignored for NDJSON; a page denied a better entity beside one; the pages could not open the ids `.` and `..`.
- **Cause:** each its own.
- **Fix:** such bytes, empty input, such a page and an idle option exit 2, as does a 400. The column is an attribute. A pipe is copied to a temporary file, and checked. A glob leaves hidden files out. The pages put a tab behind those two ids, which the gateway takes off.
- **Test:** `test_commands.py`; `TableMentionReaderTest.anAddressMaySpanLinesAndAColumnBeHeadedByASign`. The forged page and the wording have none.
- **Cost:** A pipe needs its size in temporary disk, unless `--no-check` is given.
