# A repeated `user set` returned while other nodes still accepted the right

- **Showed:** `right-taken-twice`, found by a tester of the clients. The window was up to 2 s.
- **Cause:** the repeat took nothing away, so it did not wait for the other gateways' leases.
- **Fix:** there are no leases any more: each request has the table confirmed by the voters.
- **Test:** `UsersTest.amongSeveralGatewaysAGrantHoldsAtOnceAndARevocationWhenItIsAnswered`.
- **Cost:** that of [a hidden pause](../clusters/suspended-machine.md).
