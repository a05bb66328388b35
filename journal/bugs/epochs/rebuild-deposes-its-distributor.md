# Failures from before a rebuild ended it, under every distributor

- **Found by:** the testers' report on timers, and their run on 12 real nodes.
- **Showed:** two of 12 nodes with 38 million mentions were destroyed, and no epoch came for 72 minutes. Each distributor resigned at slice 14 of 16. With three quick failures, a rebuild was ended after 20 s.
- **Cause:** the count of failures was polled while a later attempt ran. The failures came from the distributor itself, which made attempts while it waited for the nodes, and each successor waited anew.
- **Fix:** failures are judged by the loop at the moment of one, and a running attempt only by its progress. During the wait the turn reports `UnreadableDerivedTables` and makes no attempt. The time waited is stored. A successor that inherits a listed loss first searches for itself, for 30 s at most.
- **Test:** `ResignationPolicyTest` (every history of four failures), `EpochLoopTest`, and the cases `long-rebuild-deposes-every-distributor` and `three-failures-discard-a-rebuild`.
- **Cost:** an epoch that could have succeeded from cached files now waits too. A distributor whose own fault makes its attempts fail slowly leaves at its next failure, and not 20 s after its first.
