# Tomorrow's file displaced today's rows

- **Showed:** with `--number-rows`, two files of one name made 1,000 conflicts, and `ingest` said nothing.
- **Cause:** an id is the file's name and the line.
- **Fix:** before it sends numbered rows, `ingest` waits for what was acknowledged earlier, looks their ids up, and exits 2 if one names another row. `--source` gives a table another name. `--wait` reports any rise in conflicts. A hash in the id lost: a file that an earlier version sent would be doubled. After 64 unknown ids in a row it looks at ever fewer, but goes on: the earlier file may have had a gap, such as rows that were skipped. A few rows after a long gap, two such commands at the same moment, or `--no-check`, can still make conflicts, which are kept and listed.
- **Test:** `test_commands.py`, `test_a_later_file_of_the_same_name_displaces_no_row` and the next.
- **Cost:** For a new name 64 look-ups, and 32 more for each doubling of the rows; and one for each row of a file that is sent again. A token that may not read needs `--source`.
