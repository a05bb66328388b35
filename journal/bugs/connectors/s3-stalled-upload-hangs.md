# A stalled upload never ended

**Found by** an independent test of the connectors.

**How it showed.** `generate --out s3://` still waited after 1,500 s.

**Cause.** Sockets have a timeout for reading only.

**Fix.** `AbortingHttpClient` ends a request that has made no progress for 45 s, and the SDK tries again. A fixed deadline would have failed large files on slow links.

**Test.** `s3-stalled-upload-hangs`.
