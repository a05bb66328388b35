# A purge reported done while an aborted restore's copy stayed

- **Showed:** eight segments with mentions were left, for an epoch far ahead.
- **Cause:** only blobs of older epochs were looked for.
- **Fix:** a purge begins by deleting every blob of an unpublished epoch, and fails if it cannot.
- **Test:** the case.
- **Cost:** One more listing of the blobs.
