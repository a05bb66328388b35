# Voters that are new, or wrong

## A new voter was as good as a second failure

A voter with an empty disk [waits for witnesses](voters-with-old-disks.md), since it cannot tell "never voted" from "forgot". So the loss of
one node could stall a cluster for good while a founder or a newcomer had yet to catch up. We had found that by reading, and had made
`cluster up` and two tests wait the moment out. That was weaker. Both cases are now reproduced, and the waits are gone.

| | |
| --- | --- |
| Record on the disk that a voter has caught up | An old copy of the disk has that record too. Not built |
| Add a voter only while all the others serve | Enough for four or five. But three that become four need the newcomer for a quorum after one loss, and if the change was logged and not committed, nobody can tell it so. Not built |
| **A newcomer joins as an observer, and gets its vote once it is level** | Two changes of the voters in place of one, so some seconds longer. A spare whose voter cannot start now costs nothing |
| **Founders hold a roll call** | Nobody can be an observer before there is a quorum |

**The roll call.** If a voter hears *all* the others while none has a leader, no write is under way, and their histories cover all that it ever
acknowledged. That stays true when one of them is lost, so it remembers them, and follows any leader that is not behind. No voter casts a ballot
until each says that it has heard all, or for 15 s after its own. The return from a loss of power goes the same way.

The old price remains: with one of three voters gone for good, another that restarts waits for it.

## Noticing a third divergence

Twice the checker found voters with different trees, each time because epochs happened to stop. ZooKeeper had logged it thousands of times: every transaction
carries the digest of the leader's tree. We had not acted on that, since a follower also differs for a moment after a snapshot, and since the wrong
tree may be the leader's. If followers believed it, they would all throw the right one away.

- A follower that differs does not say that it serves, so sessions choose another voter.
- Voters keep the digest after every 16th transaction, and compare. One that a quorum outvotes twice moves its files aside and starts empty, leader or not.
- A voter that began to differ *within* a term has strayed, whatever the leader's tree is. It outvotes nobody, and the leader's word is enough against it.
  We added that on seeing, while writing the test of the gap, that one bad log is sent to several followers.
- A voter that differs from its own log stands down before an election, if enough sound ones answer.

**The last rule came from a failing test.** We had thought a majority enough. In the third run of the test with a wrong leader, one follower connected a moment late, was sent
the leader's snapshot, and the two of them outvoted the voter that was right. That can still happen if a leader's tree is wrong and nothing in
its own log or snapshot shows it. The right files are then kept, in `differed/`, but the cluster goes on with the wrong tree.

## Tests, and that they can fail

Each was run once with its fix taken out (`mvn -pl cluster -am test -Dtest=...`), and failed as shown.

| test | taken out | |
| --- | --- | --- |
| `aNodeCanBeLostBeforeANewVoterHasCaughtUp` | joining as an observer | no write succeeds |
| `aFounderCanBeLostBeforeAnotherHasCaughtUp` | the roll call | the voter never serves. It is paused as soon as any has a leader, so a lucky run could pass without the fix |
| `aLeaderDoesNotPassOnTheGapInItsLog` | `snapshotSizeFactor=-1` | a znode is missing |
| `aLeaderThatHearsNoFollowerListsNoLedgersForABookie` | the transaction before a listing | it lists |
| `aReaderWhoseZnodeIsDeletedInMidRoundGetsNoLeaseOnTheNextEpoch` | one epoch for each znode | epoch 1 is read after 2 was published |
| `aVoterWhoseTreeDiffersFromTheOthersEndsAndCopiesTheirs` | the comparison | the voter goes on |
| `aVoterWhoseTreeDiffersFromItsOwnLogDoesNotLead` | standing down | it leads until it is outvoted |

The first two versions of the test of the gap passed without the fix: the voter had been sent a log where we meant a snapshot.

The founders' test also showed that a leader admits followers one at a time. One that was paused while it logged in kept the other out for 7 s, and so failed the election. It now gets one second.
