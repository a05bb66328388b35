# Revoking and deciding again were applied out of order

**How it showed.** In an epoch of several passes, a decision that was revoked and made anew showed the revoked author and note, and kept its old rank in its chain.

**Cause.** Events are dealt to passes by a hash. A making that came before the revocation was taken for a repeat.

**Fix.** A decision's state keeps its events, and is derived from their tickets alone. It is judged again whenever the request that made it stand changes.

**Test.** `DecisionsTest.aDecisionDependsOnItsEventsTicketsAloneAndKeepsEveryNote`.

**Cost.** A longer row for a decision that is sent more than once. The record's format is 5; older rows are read as they are.
