# A table that the older version had sent gave conflicts when it was sent again

- **Showed:** with a struct, a zoned date or a Python boolean, every row was a conflict, and some displaced the stored body. Found by the authors of the fixes that caused it, who listed it as a cost.
- **Cause:** those fixes changed the text of such values.
- **Fix:** the command and the Python client also read each row as version 0.1 did. If that differs it goes along, in the field `coref:earlier`, and the epoch takes the row for a repeat if it has that body: resolved, superseded or as a conflict.
  Looking the ids up first lost, since a feed's token may not read. So did treating `True` and `true` as equal in the service: it cannot undo a joined struct, and would hide real conflicts.
- **Test:** `test_commands.py`, `test_a_table_that_an_older_version_sent_first_is_a_repeat`; `AdmitMentionsStageTest`.
- **Cost:** each row is converted twice, and one that differs takes about twice the bytes in the request and the log. Not timed.

The author of the fix listed three gaps.

- **A row whose id holds such a value** was stored twice, also if it had been erased. The gateway now looks the earlier id up (`EarlierIds`), and keeps it if it is stored or erased.
  Always reading ids the old way lost: a frame and its Parquet would again give different ones. The cost is one lookup for each such row, which gets 503 while its shard cannot be read, or during an upgrade.
  The tests are `IngestEndpointTest.aRowKeepsTheIdUnderWhichAnOlderVersionStoredIt` and `test_so_is_one_whose_ids_are_now_read_differently`.
- **A row of over half a MiB** went without its earlier reading. Each reading may now be as long as a line (`anEarlierReadingDoesNotCountForTheLengthOfItsLine`).

## Given up

A row that differs from the stored one only in what the older version lost, such as the value of a column `#`, is a repeat and no conflict (`rowsThatDifferOnlyInWhatAnOlderVersionLostAreNoConflict`).
One service was sent `#` = 7 by that version, and another `#` = 8: their disks are the same. Now both get 7, which has to be a repeat at one and a conflict at the other. Listing it at both is the bug above.

- Remembering the first present body, and listing a second, is wrong for a table that had both rows: sending it again would add a conflict.
- The same happens if the stored body came from this version, with an empty `#`. It is the very line that the older command sends for any `#`, and that command works with this service. So it does not help to know which version the service had.
  Only a mark on every row of every table could tell, kept in the record and in exports. A service of version 0.1 would store it as a field, and so take every row that is sent again for a conflict.
