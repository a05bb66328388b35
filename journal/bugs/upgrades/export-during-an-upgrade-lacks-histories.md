# An export during an upgrade forgot whom an id named

- **Found by:** the testers' report on the operator's tools.
- **Showed:** after its restore and the revocation of a merge, Bob's id opened Ann.
- **Cause:** the old rows of that table were exported as empty histories, and the restore took any line to mean that the histories exist.
- **Fix:** only a history with a snapshot counts. That also mends the exports that 0.4.0 has written.
- **Test:** the case `export-during-an-upgrade-forgets-whom-an-id-named`.
