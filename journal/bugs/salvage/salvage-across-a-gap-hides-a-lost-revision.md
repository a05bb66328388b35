# A salvage across a gap in the log served old revisions, and listed none

- **Found by:** an independent test of the salvage.
- **Showed:** 20 of 20 ids were served at revision 1 instead of 2.
- **Cause:** An id without a surviving row was listed only if its first logged body came after the gap. Its later revision may have been in the gap.
- **Fix:** If the log has any gap, every id that comes only from the log is listed as `maybe-older`.
- **Test:** The case.
- **Cost:** The list is longer, and most of those ids are right.
