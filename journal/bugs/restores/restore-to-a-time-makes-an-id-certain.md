# A restore to a time led an ambiguous id to somebody else

- **Found by:** the testers' report on the operator's tools.
- **Showed:** an id that answered 300 at that time opened 2 of the 8 filings that it had been shown for.
- **Cause:** the log is replayed as one epoch, so no snapshot in between counted.
- **Fix:** see [the decision](../../doubt-about-ids.md).
- **Test:** the case `restore-to-a-time-leads-an-id-to-somebody-else`.
