# Tomorrow's file displaced today's rows

- **Showed:** with `--number-rows`, two files of one name made 1,000 conflicts, and `ingest` said nothing.
- **Cause:** an id is the file's name and the line.
- **Fix:** before it sends numbered rows, `ingest` waits for what was acknowledged earlier, looks their ids up, and exits 2 if one names another row. `--source` gives a table another name. `--wait` reports any rise in conflicts. A hash in the id lost: a file that an earlier version sent would be doubled. Every id is looked up, since the earlier file may have had gaps.
- **Test:** `test_commands.py`, `test_a_later_file_of_the_same_name_displaces_no_row` and the next.
- **Cost:** One look-up for each numbered row, which takes longer than sending it. A token that may not read needs `--source`.
