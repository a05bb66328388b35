# Spark's part with one row was taken for a wrapper

- **Showed:** `part-with-one-row-is-refused`, found by an independent test of tables. The whole folder was refused.
- **Cause:** only names in `.ndjson` and `.jsonl` counted as files of lines.
- **Fix:** so does `part-NNNNN*.json`.
- **Test:** that case.
- **Cost:** another `.json` of one such row is still refused, since it may be a wrapper.
