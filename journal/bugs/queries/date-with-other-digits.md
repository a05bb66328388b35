# The fix of `mandate-is-no-date` missed dates with a time or a zone

- **Showed:** `date-with-other-digits`, found by a tester of the fixes of the clients. `attr.birth_date=19710419103000` found nobody.
- **Cause:** it judged by the value alone.
- **Fix:** under a key of which `date` is a word, whatever the model reads as a date is sought as one.
- **Test:** `AttributeTermsTest`.
- **Cost:** none.
