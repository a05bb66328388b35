# Polars' integers of 128 bits were stored as garbage

- **Showed:** `wide-integers-of-polars`, found by a tester of the clients. 4276803 became "CBA" and 13 zero bytes.
- **Cause:** Parquet has no such type, so the column is bare bytes, which were taken for text.
- **Fix:** the column is refused, as one of durations is: convert it, or `--ignore` it.
- **Test:** `test_parquet_of_fastparquet_and_of_polars`.
- **Cost:** none.
