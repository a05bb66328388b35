# A table that the older version had sent gave conflicts when it was sent again

- **Showed:** with a struct, a zoned date or a Python boolean, every row was a conflict, and some displaced the stored body. Found by the authors of the fixes that caused it, who listed it as a cost.
- **Cause:** those fixes changed the text of such values.
- **Fix:** the command and the Python client also read each row as version 0.1 did. If that differs it goes along, in the field `coref:earlier`, and the epoch takes the row for a repeat if it has that body: resolved, superseded or as a conflict.
  Looking the ids up first lost, since a feed's token may not read. So did treating `True` and `true` as equal in the service: it cannot undo a joined struct, and would hide real conflicts.
- **Test:** `test_commands.py`, `test_a_table_that_an_older_version_sent_first_is_a_repeat`; `AdmitMentionsStageTest`.
- **Cost:** each row is converted twice, and one that differs takes about twice the bytes in the request and the log. Not timed.
- **Left:** the service cannot know what the older version lost. So a row that differs from the stored one only in that, such as the value of a column `#`, is a repeat and no conflict, whoever sent the stored one.
  A row whose *id* holds such a value has a new id. A row of over half a MiB goes without its earlier reading.
