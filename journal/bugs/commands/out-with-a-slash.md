# `--out X.parquet/` without Spark wrote TSV over the file X.parquet

- **Showed:** `out-with-a-slash`, found by a tester of the clients. It exited 0.
- **Cause:** the format was chosen by the name with its slash, and the file by the name without.
- **Fix:** such a name is refused.
- **Test:** `test_an_output_that_ends_in_a_slash_needs_spark` in `acceptance/test_commands.py`.
- **Cost:** none.
