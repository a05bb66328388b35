# Screened rows were used up, and two kinds of value were misread

- **Showed:** leads of an independent test of tables. In Python, `ingest` after `match` of the same frame's rows sent nothing, and a flat dict let a rounded identifier through. A Markdown table's `|---|` became a person.
- **Cause:** the rows are an iterator. Only floats under `attrs` were checked. An underline had to have dashes in every cell.
- **Fix:** `match` reads a copy, flat floats are checked too, and an underline may have colons and empty cells.
- **Test:** `acceptance/test_client.py`; `OrdinaryFilesTest`.
- **Cost:** none.
