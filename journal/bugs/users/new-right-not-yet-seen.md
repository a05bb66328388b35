# Just after a grant, other nodes answered by the old rights

- **Showed:** `new-right-not-yet-seen`, found by a tester of the promises. They gave an empty list of conflicts, for up to 2 s.
- **Cause:** a gateway read the table again only if its copy would refuse the request.
- **Fix:** there are no leases any more: each request has the table confirmed by the voters.
- **Test:** `UsersTest.amongSeveralGatewaysAGrantHoldsAtOnceAndARevocationWhenItIsAnswered`.
- **Cost:** that of [a hidden pause](../clusters/suspended-machine.md).
