# A restore that could not fit was repeated for ever

- **Showed:** an export with a huge entity ran a smaller service out of memory at each attempt.
- **Cause:** nothing ever gave up.
- **Fix:** after the second attempt that runs out of memory the restore is refused, with the reason, and the service takes mentions again. A fixed bound on the entity lost: it would refuse exports that do fit.
- **Test:** `SnapshotRebuilderTest.aRestoreThatRunsOutOfMemoryIsRefused`; the case.
- **Cost:** The refusal comes only after the upload and two attempts.
