# A grant that was taken back before it arrived still took effect

**How it showed.** `late-grant-never-repeated`, found by a tester of [the earlier fix](late-request-undoes.md). A plain grant was held up and given up, the operator set the rights to what they were, and the grant arrived.

**Cause.** Grants needed a ticket only after a right had really been lost. And a plain request that changed nothing left no mark, so even a grant with an older ticket passed it.

**Fix.** Grants also need a ticket once the rights were set with one, or set again without a gain. A request that changes nothing takes its place in the order like any other.

**[Given up](late-request-undoes.md#given-up).** While a user has only ever gained rights, by plain requests, a late plain grant is the same bytes as the next one; refusing it would end plain grants altogether. A plain request that only takes rights away is never refused, so a late one can undo a grant.

**Test.** `UsersTest.aGrantStaysTakenBackThoughItHadNeverArrived`, and an expected failure beside it.

**Cost.** A script's plain grant gets a 409 for a user whom `coref user set` has touched, or whose plain `PUT` was repeated. Such a repetition leaves an entry in the audit trail.
