# Long work keeps its finished steps

**Problem.** A rebuild of 38 million mentions on 12 nodes took 19 minutes, and four distributors in turn lost theirs. Even with [sound rules for resigning](bugs/epochs/rebuild-deposes-its-distributor.md), one failed pass, a failure of the epoch that follows, or a kill began a rebuild, an upgrade, a restore or a salvage again. On 1,000 nodes some fault is likely within such a time.

## Options

Only the last was built. The others were ruled out by reading the code, and have no numbers.

| | why not |
| --- | --- |
| Publish after each slice, as a refit does | A refit's old tables serve meanwhile. Here they are lost or unreadable, so every reader would have to know snapshots that are half built |
| Retry a failed pass in place | It does nothing for a change of distributor |
| Store the rebuild's own state: slice, handles and counts | A restore's import, a backup's download and a salvage's repair would each need a state and a format too |
| **Store each step's result, and replay the code** | One mechanism for all four. A step must have no effect but its result, and the code between steps must be deterministic |

## What the replay needed

- A successor's node may call for slices of another size, so that size is the first step's result.
- An overflow is stored as a result. Run again on later tables, the pass might succeed, and add its slice twice.
- A step that follows a failed one in the same attempt, as the quarantine of an unreadable mention does, drops the checkpoint: the next attempt might not take that path.
- The inputs are in the steps' names: the base's files, the upload's chunks, the release, and for a salvage the orders and a hash of all parts that could be read. Otherwise a part that returned between two attempts would be given up.
- The pointer is stored before the replaced files are deleted, and a failed attempt's files are discarded except for those that the checkpoint names.

## When it is given up

Nothing repairs unpublished files, so a checkpoint can be why attempts fail. Checking its files first was the first idea, but a node that restarts looks like one that is lost. So it is dropped after three failures that have lasted as long as its steps took, which at most doubles the delay. A lack of disk or memory drops it at once, since the next attempt may then choose fewer copies or smaller slices. A lack of disk does not if the rebuild [writes one copy already](bugs/disks/rebuild-runs-out-of-room.md).

A checkpoint that kills whoever uses it leaves no failure behind, so takeovers are counted too, before any step is read. The 13th in a row without a finished step or a recorded failure drops it. Two rolling restarts make at most ten.

## What it gives and costs

`SnapshotRebuilderTest` and `StagedRestoreTest` end the distributor after every pass or two. The work then takes exactly as many passes as without a fault, and gives the same answers. The cases `rebuild-outlasts-its-distributor` and `restore-outlasts-its-kills` kill real ones.

Each step writes one blob and one znode. The blob holds all stacks and all results so far, so it grows with shards times steps. That was not timed on a large cluster.

A fit is one step, and a salvage's repair of the record is one. A refit's fit is not stored: it is minutes on one core, and no epoch waits for it.
