# Parquet with an empty page was refused

- **Showed:** "unreadable Parquet (Reading past RLE/BitPacking stream.)" for a valid file from Arrow with a column of lists. Found by a tester of the clients.
- **Cause:** the library takes each data page to have a value, and Arrow writes an empty one at times.
- **Fix:** `ParquetPages` skips such pages.
- **Test:** `test_commands.py`, `test_parquet_is_read_past_an_empty_page`.
- **Cost:** none.
