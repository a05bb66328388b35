# In Python, a second numbered frame displaced the first

- **Showed:** `tomorrows-frame`, found by a tester of the clients. 1,000 of 2,000 rows became conflicts, and nothing was said.
- **Cause:** every frame was numbered from 0, with no prefix by default.
- **Fix:** `number_rows` needs an `id_prefix`. Whoever gives two frames the same one has chosen their ids, and `ingest(wait=True)` logs the new conflicts, as the command prints them.
- **Test:** `test_numbered_frames_need_a_prefix_and_new_conflicts_are_told` in `acceptance/test_commands.py`.
- **Cost:** a script that relied on the default has to pass `id_prefix=""`.
