# An empty body got a 500 on a cluster

- **Showed:** `empty-body-at-a-cluster`, found by a tester of the fix of [a hidden pause](../clusters/suspended-machine.md), which had made it the rule. It took any token but the admin's.
- **Cause:** such a request has ended by the time that its caller is known, and can take no handlers.
- **Fix:** a request that has ended has an empty body.
- **Test:** `UsersTest.amongSeveralGatewaysAGrantHoldsAtOnceAndARevocationWhenItIsAnswered`.
- **Cost:** none.
