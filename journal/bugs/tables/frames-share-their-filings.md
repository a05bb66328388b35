# Frames with different prefixes shared their filings

- **Showed:** `frames-share-their-filings`, found by an independent test of tables. 20 of 20 people were linked to strangers.
- **Cause:** `id_prefix` was not put in front of `doc`.
- **Fix:** it is, unless `shared_docs` or `number_rows` is passed.
- **Test:** that case.
- **Cost:** Python repeats the words for a missing filing. Programs that relied on bare filings have to pass `shared_docs=True`.
