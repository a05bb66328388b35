# The manifest of reconciliation needed a token

**How it showed.** A client that did not yet know how to send a token got a 401 for the manifest, which would have told it. No refusal had a CORS header, so a page could not read the reason. One query with only a city failed its whole batch.

**Cause.** The header was added to successful answers alone, and the manifest shared its route's right.

**Fix.** The header is set before the token is checked. A `GET` with no parameter and no token gives the manifest, which holds no data. A query that nothing can find gets no candidates.

**Test.** The case `reconcile-manifest-needs-a-token`, and `AnalystEndpointsTest`.
