# A part refused an option that fitted another part's file

- **Showed:** `part-refuses-an-option-of-the-folder`, found by an independent test of the feeds. Two of three parts exited with 2 for an `--ignore` that one client of the folder accepts.
- **Cause:** a part took only its own files of JSON lines for tables, so it never saw the others' columns.
- **Fix:** with options for tables, it decides that for all of the folder's files.
- **Test:** that case.
- **Cost:** with such options, in a folder that mixes JSON lines with other tables, each part reads the first line of every file of JSON lines. Not measured.
