# One death during a change of the voters stopped the cluster

**Found by** an independent test of the voters.

**How it showed.** Three voters grew to four, and a follower died just before the promotion. Four healthy nodes answered nothing, and `declare-lost` exited with 0 in vain.

**Cause.** A change needs a quorum of the new list, and an observer acknowledges nothing. So all three old voters were needed. The observer's pings kept the leader in office, behind a proposal that could never commit. `declare-lost` only counted voters that said they served.

**Fix.** [The newcomer is a follower without a vote](../../newcomers-follow.md). `declare-lost` waits until a majority of the registers have each committed a transaction. The status warns while writes wait for one of three voters.

**Tests.** The cases `node-dies-while-a-voter-joins` and `status-names-the-absent-voter`. `VoterChangeFaultsTest` kills a node in each role at each step of growth, drain and replacement, 31 times in all.

**Cost.** If most voters restart during a change, they also wait for the newcomer. It can be declared lost like a voter.
