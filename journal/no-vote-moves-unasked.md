# Of three votes, none moves unasked

## The problem

Two of three voters could give the third's vote away while it was down. If those two later went back to old copies of their disks, and the third returned, the three were a quorum of the past (`cases/voters/old-copies-of-the-founders`).
[No rule at the start can tell that from a loss of power](bugs/voters/replaced-voter-returns.md#given-up), and it lay within the bounds that the operations guide promises.

## The decision

Prevent the cause. Three voters change their list only while all three serve, or once the operator has named the absent one in `lost-voters` (`EnsembleReconfigurer.awaited`).
With all three, the third disk knows of the change. With the operator's word, that disk is stale by the guide's definition, so two old copies beside it are beyond the bounds.

That entry had rejected this rule, since a dead machine can then not be replaced just by starting another. The choice is reversed, because the cost is only time, and the fault lost acknowledged writes.

| | before | now |
| --- | --- | --- |
| one of three is down, and returns | writes wait | the same |
| it is replaced at its address, with an empty folder | goes on by itself | the same |
| it is replaced at another address | goes on after `--lost-after` | writes wait for the operator; queries go on |
| one of four or five is lost | goes on by itself | the same |

## Options that lost

- **Requiring five nodes.** It would not help: five go down to three voters when two stay away.
- **Taking a drain as the operator's word.** A drain says that a node should leave, and not that its disk will never be started again.

## What stays

The leader asks the voters and then commits the change, and the third can fail between the two. If it then stays down until the other two have gone back to copies from before, the old scene is possible.

## While three voters grow to five

`StorageFaultsTest.nodesLostOneAfterAnotherLoseNothing` then failed. It adds three nodes to three, and kills a founder as soon as the new ones serve. They were not voters yet, so the rule held, and writes waited for an operator although five nodes were up.
The test stayed as it was. `cluster up` now returns only once there is a fourth voter. Nodes that are started by hand still have that window of a few seconds.

Nothing acknowledged is lost with two disks in that window: until the fourth has a vote, each write waits for all three. `twoFoundersLostWhileAFourthVoterJoinsLoseNothing` empties two founders there. The operator has to declare them lost.
