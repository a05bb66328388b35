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

## When the leader dies

The first tests killed a node *before* each proposal, and so missed [the states after it](bugs/voters/leader-dies-while-a-voter-joins.md). A follower has heard nothing, the proposal, a later proposal, or the commit.

- **A newcomer's log can be disregarded** while it does not know of its promotion. Whatever is proposed before that commit needs a quorum of the old list, which the election has. Whatever is proposed later reaches the newcomer after the commit, and it then stands with its whole log.
- **A list that the supervisor knows is committed,** since supervisors learn lists only from ZooKeeper's tree. A voter adopts only the very list that it was proposed. Any other may mean that its disk is old, which is checked at a start.
- **A list is abandoned** once a quorum serves a later term with an earlier list. A leader commits the list that it was proposed before it serves, and nobody from an earlier term can be elected after that.

Restarting the voter would also make it read the supervisor's list, and takes less code. It lost because a restarted voter waits for all the others, the dead leader included.
