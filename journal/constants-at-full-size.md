# Constants at the full size

The testers' report on timers listed the constants that fire only at 3 million mentions a node, or on up to 2,000 nodes. This is what became of each. The tests count, or move a simulated clock: none of these rows was run at that size.

| constant | fired at | outcome | test |
| --- | --- | --- | --- |
| The stored loss named all down nodes for each file | 200 nodes down | [Each list is stored once](bugs/epochs/loss-outgrows-its-znode.md). **Open:** the API's answer still repeats it for each file | see there |
| A salvage's URL of 8 KB | 400 nodes down | The names go in the body | `SalvageTest`, with 2,000 |
| No retry of a rebuild's pass | any failed pass | [Finished steps are kept](checkpoints.md) | `CheckpointTest` |
| 20 s for a node with the only copy of a rebuilt file | one reboot | The attempt still fails, but its steps are kept for as long as they took. We only read that | `CheckpointTest` |
| 1 s for the census and the bookies' ping | 100 nodes | [It waits while answers come](bugs/clusters/cold-gateway-misses-copies.md) | `SurveyTest` |
| 5 s for the status, and a thread for each node | 1,000 nodes | It grows with the shards to 28 s, and 64 are asked at a time. A client that gives up sooner finds the connections made | `SurveyTest`; none for the deadline |
| A restart knew only of epochs with mentions | any rebuild | [It waits for all work](bugs/clusters/long-work-passes-for-none.md) | `RollingRestartTest` |
| No stage meant "idle" | any fit | The status names the refit, or the work between stages | `StatusCommandTest` |
| 30 minutes without progress of a backup, and 45 in its command | 100,000s of files to list or delete | Each listed file counts, and each 1,000 deleted. The command hears of it once a minute | `ProgressTargetTest` |
| 1,024 streams in the log that is held for a backup | 1,024 gateways | One for each shard, if that is more. **Open:** beyond 200,000 positions every other cut is forgotten, which is 100 epochs of 2,000 streams | `HeldHistoryTest` |
| 20 s without CPU, against S3's 30 s | one stalled request in a restore | A task that reads a backup gets 40 s | `TaskWatchdogTest` |
| 90 s to inspect 16 files of any size | files of 200 MB | A call has 128 MB or one file, and a node has 30 minutes for its disk | `RemoteReplicaTest` |
| Four minutes of waiting for nodes, against a distributor's resignation | any | [No attempt is made meanwhile, and the wait is stored](bugs/epochs/rebuild-deposes-its-distributor.md) | `ResignationPolicyTest` |
| One hour for a split | behind a load or a rebuild | Epochs and a running attempt count as progress | `ClusterSplitCommandTest` |

**Budgets.** [The smallest worker sets those of the epochs](bugs/clusters/large-distributor-exhausts-small-workers.md). A gateway still judged a `same` by its own memory, and now takes the smallest worker's limit from the distributor's status. No test has gateways of unequal size.

**Clocks.** We read every use of the wall clock. Snapshots, purges and backups go by the voters' median. One other use could delete: [the forgetting of expired tokens](bugs/users/wrong-clock-deletes-tokens.md).
