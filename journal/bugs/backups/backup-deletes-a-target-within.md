# A backup deleted another target below its own

- **Showed:** `backup-deletes-a-target-within`, found by an independent test with a faulty S3 store. A second service's backup below `models/` was gone after the first one's next.
- **Cause:** as in [pruning-deletes-foreign-files](pruning-deletes-foreign-files.md).
- **Fix:** the same. No name in an inner target has a form of the outer one. Refusing the inner target would have needed the right to read above its prefix.
- **Test:** the case.
- **Cost:** none.
