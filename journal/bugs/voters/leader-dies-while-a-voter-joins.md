# The leader's death during a change of the voters could stop the others

**Found by** an independent test of the fixes to the voters. Two further forms came from going through the states that such a death can leave.

**How it showed.** The leader's last packets had reached only the newcomer. Three healthy nodes then answered nothing, and `declare-lost` did not help. A drain from four voters to three could end in the same way.

**Cause.** A voter that has been proposed a list needs a quorum of both lists to end an election.

1. The newcomer cannot stand, yet began with a vote for its own log. If that was the longest, it never backed anybody. The leader would also have turned it away for being ahead.
2. A voter that leaves is stopped once its supervisor hears of the commit. The two survivors had not heard of it, and waited for three of the old four.
3. If only the newcomer and the dead leader had the proposal, the other two went on without it. Neither of the first two could join them, since each waited for a third follower.

**Fix.** In an election the newcomer is an observer, and the leader disregards its history. `ProposedVoters` adopts a proposed list that the supervisor knows to be committed, and disregards one without which a quorum serves a later term. [The design](../../newcomers-follow.md#when-the-leader-dies) says why that is safe.

**Test.** The case `leader-dies-while-a-voter-joins`. `TornVoterChangeTest` ends the leader's packets at a chosen one for each follower, in growth, drain and replacement, and brings it back with its own, an old or an empty disk.

**Cost.** None in normal running.
