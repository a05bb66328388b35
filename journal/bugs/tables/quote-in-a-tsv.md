# Two ditto marks swallowed 600 rows

- **Showed:** exit 0, with 400 of 1,000 rows.
- **Cause:** a quote at the start of a value always began a quoted one.
- **Fix:** a file is refused if a quoted value spans lines that look like rows. `--quotes on` or `off` settles it, so no legal file is out of reach.
- **Test:** `TableMentionReaderTest.aMistakeIsNamedWithItsPlaceAndItsRemedy` and `theUserCanSayWhatQuotesMean`.
- **Cost:** A rare sound file needs `--quotes on`.
