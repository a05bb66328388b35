# A salvage replaced an intact mention by a refused row

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** The address "2 New Road" became "1 Old Road", although only the file of another mention was lost.
- **Cause:** The salvage replayed all of the held log against the rows that survived. A table's row that was a stranger to the earlier body was none to the later one, and its load outranked it.
- **Fix:** The held log is replayed only from the last snapshot that fills all holes.
- **Open:** If the lost file is older than the refused row, that row is still replayed (`salvage-of-an-earlier-file-admits-a-refused-row`). So is one in a backup's log that reaches beyond that snapshot. The replay would have to leave out each id whose surviving row is newer than every hole, which only `SurvivingRows` knows.
- **Test:** The case.
