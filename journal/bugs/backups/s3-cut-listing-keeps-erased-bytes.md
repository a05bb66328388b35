# A cut listing left purged bytes in the target

- **Showed:** `s3-cut-listing-keeps-erased-bytes`, found by an independent test with a faulty S3 store. All 24 older segments stayed, with no error.
- **Cause:** garbage was found only by a listing, and the purge was recorded on its word.
- **Fix:** the files of expired backups are deleted by name. The purge is recorded only if the listing for leftovers had all of the newest snapshot's files, and is tried again otherwise.
- **Test:** the case.
- **Cost:** see [the catalog](../../backup-catalog.md#the-cost).
