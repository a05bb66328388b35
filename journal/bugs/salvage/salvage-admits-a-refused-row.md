# A salvage replaced an intact mention by a refused row

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** The address "2 New Road" became "1 Old Road", although only the file of another mention was lost.
- **Cause:** The salvage replayed the log against the rows that survived. A table's row that was a stranger to the earlier body was none to the later one, and its load outranked it.
- **Fix:** Each id resumes where its surviving row stood (`ResumedAdmission`). An earlier body is only kept as a loser.

  | the surviving row | stood |
  | --- | --- |
  | lies above every hole | at the end of the log |
  | is that of the last snapshot that has its key intact | at that snapshot's cut |
  | is newer than that | at the first later entry that has it |

- **What failed:** Beginning the whole replay at the last snapshot that fills all holes. A lost file that was older than the refused row still let it in. Finding the row in the log alone would not do either: a feed that repeats an old row would hide the correction between the two.
- **Test:** The case, `salvage-of-an-earlier-file-admits-a-refused-row`, and the random `salvage-resumes-each-id`.
- **Cost:** Each pass of the replay opens the damaged shards' files again, and reads what is left of the lost ones.
