# A table passed the check of its ids by its first 1,000 rows

- **Showed:** `table-of-strangers-passes-by-its-head`, found by an independent test of suspected losses. Strangers replaced 9,000 of 10,000 people, with exit code 0.
- **Cause:** half of the sample is the first 1,000 rows, so the rest could never outvote them.
- **Fix:** [The epoch compares the two parties](../../strangers-under-one-id.md), and lists a stranger as a conflict. The sample of the rest is also checked by itself, which a table with revisions still depends on.
- **Test:** that case; `AdmitMentionsStageTest`.
- **Cost:** one more request for a table of over 2,000 rows.
