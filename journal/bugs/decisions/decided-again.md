# A decision that was made again was listed last

**Cause.** Its row kept the key of its first ticket.

**Fix.** The row moves to the ticket of the request that made it stand.

**Test.** `DecisionsTest.aDecisionDependsOnItsEventsTicketsAloneAndKeepsEveryNote`.

**Cost.** None. A decision that was made again before the upgrade keeps its old place.
