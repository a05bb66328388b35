# A share that was taken over was read as a table

- **Found by:** the testers' report on sources.
- **Showed:** With `--rejects`, 40 of 80 parties of good filings were missing, and 40 mentions were altered, with exit 0.
- **Cause:** `--rejects` set the field of `--skip-bad-rows`, which is an option for tables. The files of a further share were classified after that.
- **Fix:** The two have a field each, so the order of the calls no longer matters.
- **Test:** `taken-over-share-is-read-as-a-table`.
