# All copies stayed in one zone, with no warning

**Found by** an independent test of full disks.

**How it showed.** The disks of two zones were each full for 15 s. All 279 files then lay in the third zone, while the status was fully replicated and had no warning. The loss of that zone needed a salvage.

**Cause.** A node that had overflowed counted as full for an hour, but warned only while its disk was. And `poorly_spread` counted only the ledgers of the log.

**Fix.** A node warns for as long as it counts as full. That ends as soon as it could hold all that it was asked to when it overflowed, so the hour remains only for a node that got its room by losing shards. `poorly_spread` also counts shards whose owners leave out a zone that is up, so `cluster restart` heeds them too.

**Test.** The case `full-disks-leave-one-zone`; `aNodeWarnsForAsLongAsItCountsAsFull`, `aNodeThatIsGivenRoomForAllItsShardsIsNoLongerFull` and `ServingPlanTest`.

**Cost.** None. While two zones are full, the copies are still in one, since three copies count for more than three zones.
