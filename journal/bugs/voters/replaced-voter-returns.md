# A replaced voter and two empty disks made a quorum of the past

*What was given up here has been mended: [of three votes, none moves unasked](../../no-vote-moves-unasked.md).*

**How it showed.** A founder died, and was replaced. After a loss of power the other two founders returned empty, the dead one with its disk, and the new voters late. The three served epoch 1 after epoch 6.

**Cause.** An empty voter polled the voters that its seeds named, and a poll counted even if most of them were empty.

**Fix.**
- A poll in which a quorum is empty proves nothing (`RecoveryQuorum.tooManyEmpty`). The voters wait for a newer list, or for `lost-voters`.
- Two empty disks of three are the exception, since three disks have each write. But to the three, this bug's scene looks exactly like that one. What tells them apart is whether they are still the voters.
  So the exception holds only if an empty voter has kept its *own* list: in `voters`, or beside its `--config` file. A timeout would only move the bug.
- Supervisors introduce themselves to peers with an older list. Sessions avoid a voter with an older list, and such a voter starts again. If its log has gone on past the change that it missed, it sets that aside.
- A node notes the newest epoch that it has known (`EpochFloor`), and answers 503 below it.

**Test.** `MembershipModel` has five nodes, changes of voters, emptied disks with and without their lists, and damaged files, and takes its decisions from the shipped code. With the old rules it finds this bug, a second founding, and a wrong tree that leads.
It also found a new one: a fourth voter could leave while another was behind, and take the third copy of a write with it. Now three must be level (`VoterEnsemble.mayBecome`).
The model leaves out old copies, lists that lag, and the steps within an election. Also `RecoveryQuorumTest` and `IdentityTest`.

**Cost.** Two empty disks of three with no list of their own, or three of five, need the operator. The first read of each epoch waits for one fsync, for at most 0.2 s.

## Given up

The same with an old *copy* in place of one empty disk, or of both (`old-copies-of-the-founders`). Two of three voters can change the list while the third is away.
If those two then go back to before the change, the three disks are byte for byte what a loss of power at that moment would have left, and none of them names a newer node. So no rule can refuse the one and return from the other.
Only two rules avoid the choice, and each breaks another promise. If three voters waited for the operator after a loss of power, a cluster would not return by itself.
If the list changed only with all three, a dead machine could not be replaced by starting another, and the cluster would take no writes meanwhile (`replaced-voter-returns` requires that it is).
A change of four or five voters is on three disks, so it takes three stale ones to forget it.

Three more ways out were weighed later, and fail too:

- **Noticing that a folder is a copy,** by its inodes. An image of a disk keeps those. And two old copies beside one current disk are a fault from which three nodes have to return by themselves, so noticing would not tell the two scenes apart.
- **Announcing a change on all three first.** The voter that is replaced is the one that cannot be told, and the two that can are those that go back.
- **Waiting a while for newer nodes.** That only moves the bug, since they may be off for any time.

What is missing is a memory outside the three disks. The newer nodes are one, and end the past as soon as they are heard.
