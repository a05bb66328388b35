# A salvage with a whole log changed the conflicts

- **Found by:** an independent test of the salvage, as a lead.
- **Showed:** Of 198 conflicts, 8 vanished and 3 appeared, although every id was served as before.
- **Cause:** A logged row that came before the surviving one was compared with that, and not with the body that it had met.
- **Fix:** If the log is whole since a snapshot that has the id intact, the id is admitted again on that snapshot's rows, in memory. The result is stored if it leads to the surviving row. An id near no lost file is left alone.
- **Test:** The case.
- **Cost:** A few more reads of the older snapshot for each id. With a gap in the log, conflicts can still differ, which the line `old-bodies` now says.
