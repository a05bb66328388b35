# The leader's death while a voter joins can stop the others

**Found by** an independent test of the fixes to the voters.

**How it showed.** In two of three runs, three healthy nodes answered nothing, and `declare-lost` exited with 1. The leader's last packets had reached only the newcomer.

**Cause.** By reading, `RecoveringQuorumPeer` gives the newcomer a vote with the lowest id but its true zxid. It never changes that vote, and the others ignore it although they need it.

**Fix.** None yet.

**Test.** `leader-dies-while-a-voter-joins`, which is expected to fail at times.
