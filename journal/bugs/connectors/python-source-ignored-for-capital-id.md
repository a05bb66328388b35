# Python ignored the source for a key "ID"

- **Showed:** `python-source-ignored-for-capital-id`, found by an independent test of the clients and connectors. 100 of 200 rows became conflicts.
- **Cause:** the client prefixed the key `id`, and the service reads it in any case.
- **Fix:** the service applies the source (`?source=`). Filings can now be sent with one too.
- **Test:** that case; `LoadsTest.aSourceQualifiesIdsAndFilingsHoweverTheyAreSent`.
- **Cost:** the client needs a service that is as new as itself.
