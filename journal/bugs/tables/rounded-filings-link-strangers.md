# Rounded ids of filings linked strangers

- **Showed:** `rounded-filings-link-strangers`, found by an independent test of tables. Twenty filings became one.
- **Cause:** only `id` was checked for lost digits.
- **Fix:** `doc` is too. Both are also refused if a CSV has them as `1.19313E+17`.
- **Test:** that case; `OrdinaryFilesTest`.
- **Cost:** none.
