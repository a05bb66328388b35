# `--shared-ids` did not rename the filings of a table with revisions

- **Showed:** `revised-table-keeps-shared-filings`, found by an independent test of tables. 20 of 20 filings stayed shared, with exit 0.
- **Cause:** only a load renames them, and such a table was none.
- **Fix:** [it is a load now](strangers-with-revisions.md).
- **Test:** that case.
- **Cost:** none.
