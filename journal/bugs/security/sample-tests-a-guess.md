# The right to ingest could test a guess at a name, and leave no trace

- **Showed:** by a review of the documented limits. `POST /v1/loads` answers 409 or 200 for a sample of one row, and stores nothing.
- **Cause:** the check has to tell its caller whether ids name other people.
- **Fix:** in part. If the caller may not read, each comparison with stored mentions is in the audit trail as `compare_ids`, with up to 20 of the ids. The answer cannot be withheld: a sender has to learn that its row was left out as a stranger's, and that is the same fact. Skipping the sample for such callers would also let their tables with revisions replace strangers. A token that is bound to a source can test only that source's ids.
- **Test:** `LoadsTest.aGuessByOneWhoMayNotReadIsInTheAuditTrail`.
- **Cost:** one or two entries for each table that such a caller sends again.
