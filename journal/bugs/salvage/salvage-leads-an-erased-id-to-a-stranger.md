# After a salvage, an erased person's id opened somebody else

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** 1 of 40 ids, which had answered 404, led to the entity that it had been merged into.
- **Cause:** The lost file had the newer redirect, so the older one counted. The salvage redirected only ids that some mention still had.
- **Fix:** An id that had shares, and gets none when they are counted anew, leads nowhere.
- **Test:** The case.
- **Cost:** Such an id answers 404 also where its successor was still right.
