# After a salvage, a refused stranger kept a feed out

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** 14 and 10 of 20 ids kept the stranger after the feed had been sent again.
- **Cause:** Only a table's row displaced [a substitute](salvage-serves-refused-strangers.md). A body without a load tied with it, and the order of their JSON decided.
- **Fix:** A body of another party wins that tie, unless it has lost before.
- **Test:** The case.
