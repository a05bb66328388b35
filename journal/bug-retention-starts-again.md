# Each new distributor began the retention again

**How it showed.** Found by the tester who checked the promises (P34): under faults, an old epoch's 410 came up to 341 s late. With a change of distributor every ten minutes, nothing would ever have been retired.

**Cause.** Wall clocks decide nothing, and the monotonic count was only in the distributor's memory.

**Fix.** The collector records the ages of up to 257 epochs beside the pointer (`EpochAges`), and the next one goes on from there. A change still adds the time without a distributor, and up to five seconds before it. No clock can vouch for those.

**Test.** `EpochLoopTest.newDistributorsGoOnCountingTheRetention`.

**Cost.** One small write every five seconds while an old epoch is retained.

## Given up

The time without a distributor, by which a 410 is still late. Only a wall clock could tell the next distributor how long that was, and one that is ahead would end an epoch within its retention, under a client that is paging through it.
Late is the safe side: the epoch that is served meanwhile is whole and exact, and nobody could have retired it during that time anyway.
