# Each new distributor began the retention again

**How it showed.** Found by the tester who checked the promises (P34): under faults, an old epoch's 410 came up to 341 s late. With a change of distributor every ten minutes, nothing would ever have been retired.

**Cause.** Wall clocks decide nothing, and the monotonic count was only in the distributor's memory.

**Fix.** The collector records the ages of up to 257 epochs beside the pointer (`EpochAges`), and the next one goes on from there. A change still adds the time without a distributor, and up to five seconds before it. No clock can vouch for those.

**Test.** `EpochLoopTest.newDistributorsGoOnCountingTheRetention`.

**Cost.** One small write every five seconds while an old epoch is retained.

## Given up

The time without a distributor, by which a 410 is still late (`EpochLoopTest.theTimeWithoutADistributorDoesNotCountForTheRetention`). Read strictly, that breaks P34, but no fix can keep P19 and the first half of P34:

1. Stop all nodes for a second in one run, and for an hour in another. Their disks are the same, and a monotonic clock begins anew with its machine. Only the wall clocks differ.
2. So a service that gives a 410 in the second run gives one in the first too, if the wall clocks are an hour ahead. That ends an epoch within its retention, under a client that is paging through it.

While other processes live, they could count. But only the distributor retires an epoch, so a gateway's own 410 would be contradicted by one that has restarted. That wait is the time which a fault may cost (P15).
Late is the safe side: the epoch that is served meanwhile is whole and exact.
