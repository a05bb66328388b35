# A newcomer follows, and does not observe

**The problem.** [One death while three voters grew to four](bugs/voters/node-dies-while-a-voter-joins.md) stopped the cluster for good. Only the last option below was built; the others were rejected by reasoning.

| option | |
| --- | --- |
| Go from three to five in one change | Five have a quorum of three too, so it still needs all three old voters |
| Restart the newcomer as a follower once the new list is accepted | It needs a detector for a stuck change, and seconds of outage |
| Keep the newcomer out of the list until it votes, as ZooKeeper intends | Supervisors start a voter by that list, so it needs a second one |
| List it as an observer, but connect it as a follower | One method, and no change of a format |

ZooKeeper's leader sends proposals to whoever connects as a follower, and counts an acknowledgement only for a list in which its sender votes. So the newcomer counts for its promotion, and for nothing before it.

**Safety.** Two of three voters can now promote a fourth while the third is dying. If both then returned on old disks, the three would make a quorum of the past. But a promotion is proposed only while all three follow under a list that names the newcomer, unless one is declared lost. So the third disk knows of it, and a full poll now has to hear the newcomer too, whose list is the newer one.

`MembershipModel` takes a change as one step, so it does not check that argument. `RecoveryQuorumTest` checks the rule.
