# `--no-check` let one table displace another's rows

- **Showed:** by reading the code. With that option, tomorrow's numbered file, or two tables with the same ids, became conflicts, and `ingest` exited 0.
- **Cause:** it skipped the checks of ids along with that of the lines.
- **Fix:** only `--shared-ids` skips those.
- **Test:** `test_a_later_file_of_the_same_name_displaces_no_row` and the next, in `acceptance/test_commands.py`.
- **Cost:** with numbered rows or several tables, the option saves one reading of two or three, and a pipe is copied first. A token that may not read needs `--source`, as without the option.
