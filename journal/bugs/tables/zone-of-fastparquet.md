# A date in a table of fastparquet moved back a day

- **Showed:** `zone-of-fastparquet`, found by a tester of the clients. Midnight in Berlin was stored as 23:00 of the day before.
- **Cause:** zones were read from Arrow's schema alone, and that writer has them in pandas' description.
- **Fix:** a file without that schema gets its zones from the description. Its tester found that `EST` then refused the file: that, `MST` and `HST` are now known.
- **Test:** `test_parquet_of_fastparquet_and_of_polars`.
- **Cost:** a zone that Java does not know refuses such a file, as it does one of Arrow.
- **Limits:** a row that was stored wrongly stays so until it is sent with a higher revision. For times in a categorical column or an index of several levels, fastparquet records no zone.
