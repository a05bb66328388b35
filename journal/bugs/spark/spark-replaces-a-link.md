# `--spark` replaced a link or a pipe

- **Showed:** `--out` became a plain file.
- **Cause:** the staged file was renamed over the name.
- **Fix:** a link is followed, and a pipe or a device refused. Local outputs are synced.
- **Test:** `test_commands.py`, `test_spark_refuses_what_one_process_refuses_and_writes_through_a_link`.
- **Cost:** None.
