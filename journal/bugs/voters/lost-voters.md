# `lost-voters` stayed in force, and could not help with two of four gone

**Cause.** The setting named addresses, and not a loss. And two voters of four are no quorum that could commit a change.

**Fix.** Once a named voter has been replaced or serves again, a node notes that, and the setting no longer applies to it (`LostVoters`). If two of four are named and silent, the survivors drop one of them from the list without a commit.
Each quorum of the three meets each quorum of the four, so the two lists cannot both serve.

**Test.** `twoOfFourGoOnByTheOperatorsWordWhichHoldsOnce`.

**Cost.** To declare an address lost a second time, the nodes must be started once without the setting. The two survivors answer queries; writes wait for a third voter.

## The setting became a command

**Problem.** The note that the setting was spent lay in the node's folder. When two founders went back to copies from before the loss, with the setting still in their configuration, they served epoch 1 after epoch 2
(`CONTROL=1 cases/voters/old-copies-of-the-founders`). Their disks and settings were then exactly those of the first recovery, so no rule that reads only these can allow the one and refuse the other.

| option | verdict |
| --- | --- |
| Keep the note beside the configuration, or in ZooKeeper | A copy of the machine takes the first back, and ZooKeeper is what went back |
| The setting names the version of the list of voters, or a code from the disk | The old copies have that version, and may have that code |
| The setting expires | A wall clock would decide |
| **`coref cluster declare-lost` tells the running supervisors, and each start forgets it** | Chosen. Nothing is left to forget or to copy, and no restart is needed |

**Test.** `LostVotersTest`, and that control, which no longer removes anything.

**Cost.** If a voter's node restarts during the recovery, the command must be run again. The setting has no effect any more.

The command first returned as soon as the surviving voters had been told. Empty nodes that were still starting at the lost addresses then never heard it, and waited. It now goes on telling until a quorum serves.
