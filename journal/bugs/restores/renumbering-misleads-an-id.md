# After a renumbering, a saved id came to open somebody else

- **Found by:** the testers' report on the operator's tools.
- **Showed:** an id that named a father's 3 filings opened 8 of his son's alone.
- **Cause:** the histories kept the export's epochs, which lay in the new service's future, so each newcomer counted in every old snapshot.
- **Fix:** `BackdateIdsStage` lowers all of them below 0. It costs a row of about 20 bytes for each mention.
- **Test:** the case `renumbered-restore-leads-an-id-to-somebody-else`.
