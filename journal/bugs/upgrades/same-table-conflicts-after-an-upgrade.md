# An unchanged table made conflicts after an upgrade

- **Showed:** `same-table-conflicts-after-an-upgrade`, found by an independent test of the fixes to input. 79 of 80 rows of tables with revisions became conflicts.
- **Cause:** merged cells, formats, escapes and columns with a leading underscore are read differently than in 0.2.0.
- **Fix:** such a row replaces a stored body of no load if `EarlierReading` explains every difference, and that body is kept as superseded. Sending both readings would be exact, but every client would have to keep its old readers.
- **Test:** that case; `AdmitMentionsStageTest.aRowThatAnEarlierReleaseReadOtherwiseIsNoConflict`.
- **Cost:** a merged cell cannot be told from a value that was filled in. So a row that only adds values to a body of 0.2.0, of NDJSON or of a restored export replaces it once, without a higher revision.
