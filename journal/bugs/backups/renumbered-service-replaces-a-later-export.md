# After `restore --renumber`, an export replaced a later one

- **Found by:** a review of the backups.
- **Showed:** The only copy of 300 mentions was replaced.
- **Cause:** Renumbering dropped the gaps, since their numbers would be used again.
- **Fix:** It leaves one gap without an end, which holds only for exports of other histories.
- **Test:** The case.
- **Cost:** None.
