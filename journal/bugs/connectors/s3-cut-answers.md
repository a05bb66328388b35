# A cut-off answer of S3 counted as a success

**Found by** an independent test of the connectors.

**How it showed.** `ingest` exited with 0 after 1,000 of 1,200 files, and `generate` without its result.

**Cause.** The JDK's HTTP client accepts a body that is shorter than its length, and the SDK reads an empty body as a listing without keys, or as a finished upload.

**Fix.** The SDK's Apache client, which checks every body's length. `ResponseValidator` also fails an answer without any length, a listing that does not say whether it is complete, and a completion without an ETag.

With the new client `s3-slowdown-makes-lines-a-table` failed: pooled connections that the store had closed used up two of the SDK's four tries. Such a request is now repeated at once, as the JDK's client did.

**Test.** `s3-cut-listing-skips-files` and `s3-cut-completion-loses-a-result`.

**Cost.** The release has Apache HttpClient 5.
