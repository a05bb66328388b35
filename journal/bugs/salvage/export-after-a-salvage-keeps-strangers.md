# An export forgot which mentions were substitutes

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** After a salvage and a move by export, 20 of 20 ids kept the stranger when the table was sent again.
- **Cause:** An export lacked the mark of [a substitute](salvage-serves-refused-strangers.md).
- **Fix:** `loaded*.ndjson` lists them, and a restore marks them again.
- **Test:** The case.
- **Cost:** One more field in each line of that file.
