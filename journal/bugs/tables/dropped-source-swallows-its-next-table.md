# A dropped source swallowed its next table

- **Found by:** the testers' report on sources.
- **Showed:** after `source drop`, a table that also counts from 1 exited with 0, and none of its 200 rows was served.
- **Cause:** its rows were ranked against the withheld bodies, and lost as strangers.
- **Fix:** a later command's body replaces a withheld one: [Presence](../../presence.md).
- **Test:** `dropped-source-swallows-its-next-table`, `AllHistoriesTest`.
