# A filing's "Date" did not reach its mentions

- **Showed:** `capital-date-of-a-filing`, found by an independent test of tables. 20 of 20 had no date.
- **Cause:** only the key in lower case was inherited.
- **Fix:** it is copied in any case. The copy counts as layout, so a filing that 0.2.0 has stored makes no conflict. "Revision" stays a field of the sender's own, as it does in a mention.
- **Test:** that case.
- **Cost:** stored filings get their date only with a higher revision.
