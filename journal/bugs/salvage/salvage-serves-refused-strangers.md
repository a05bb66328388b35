# After a salvage, a refused stranger kept the lost person out

- **Found by:** an independent test of the salvage.
- **Showed:** 20 ids named strangers, also after the table had been sent again.
- **Cause:** A lost mention's conflict takes its place, and the right row was then the stranger.
- **Fix:** Such a body is marked, and becomes a conflict again when a table's row of another party comes. Dropping it would lose an acknowledged body that can be read, and no conflict can be kept without a mention.
- **Test:** The case.
- **Cost:** Until the source is sent again the id names the conflict, as its line `older-body` says.
