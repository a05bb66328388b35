# A rebuild in one copy ran out of room, and began again

**Found by** the run on a dozen real nodes: 3 million mentions and 8 GiB each, `derived-copies=2`, and the two servers of one shard destroyed.

**How it showed.** The rebuild slowed from slice 10 of 16 on. In the last two, tasks failed with "No space left for more copies". The distributor was killed, and its successor went on from the checkpoint.
It failed in the same way, looked for unreadable mentions for two minutes, gave up all finished steps, and began again.

| GiB on the ten disks, of 77.4 | stored files | `segments/` | fullest disk |
| --- | --- | --- | --- |
| before the loss | 37.8 | 0 | 3.8 |
| the lost nodes' copies are made again, and the rebuild begins | 44.6 | 0.1 | 4.8 |
| slice 9 | 53.2 | 0.8 | 5.8 |
| slice 16 | 62.0 | 5.5 | 7.2 |

A fetch is refused from 7.1 GiB on. Without `segments/`, the fullest disk had 6.7.

**Cause.** The room is for one copy of the new tables, which stays on the node that ran the task. But every pass chose between a shard's two servers anew, by their speeds, and a task opens all of its shard's files.
So each shard that changed sides was fetched whole, at the end about 370 MiB, and the cache made the second copy for which there was no room. In slice 10 about ten shards changed sides at once. Fetching slows a node, so more followed.

The lost nodes' copies took 6.8 GiB, over half of them old derived tables. They were made before the rebuild measured the room, and it fitted beside them. The placement was planned anew as nodes reported that they were full, but no server loaded a shard. The checkpoint is one small file.

Two more mistakes made it worse. A cluster reports a full disk as a failed stage, which the rebuild took for a bad mention's doing. And a lack of disk dropped the checkpoint at once, so that the next attempt might choose fewer copies, although it wrote one already.

Default settings can meet the same in any rebuild that has room for one copy only: an upgrade or a salvage on dense disks, or after a file has lost all three copies. The loss of two nodes causes no rebuild there.

**Fix.** The only copy decides where a shard runs.

- A file that is written once names its node in its manifest entry, as it does a substitute. So the checkpoint tells a successor too.
- Until the tables are published, the server that has most of them runs the shard (`SoleCopies`). It does not leave for being slow.
- The first such pass spreads the shards evenly, as the reserve assumes, and not by speed.
- A lack of disk ends the attempt without a search for unreadable mentions. In a rebuild that writes one copy it counts [like any other failure](../../checkpoints.md#when-it-is-given-up).

Evicting from the cache was rejected, since a task needs all of its shard's files at once. A runner that the distributor merely remembers would be lost with it.

**Test.** The case `rebuild-runs-out-of-room`, also with `KILL=1`. Before the fix four tasks failed, and the rebuild began again. `StragglersTest`, `CheckpointTest` and `SnapshotRebuilderTest` have the parts. [Repeated on real nodes](../../a-dozen-real-nodes.md#faults), the rebuild ended without beginning again, but a slice took about 50 s. Just after it, a slice of the idle search still failed for lack of room, and the next epoch took 48 s.

**Cost.** Such a rebuild goes at the pace of its slowest node. In that run one node took about 1.7 times as long for a shard, so a slice would take up to 35 s instead of 22 (by arithmetic).

**What stays.** A worker that dies or falls silent still hands its shards to other nodes, which fetch them, now perhaps with their record. If they have no room the attempt fails, and the next goes on from the checkpoint: with a worker killed in the case, the third attempt published.
Shards are spread by number, and not by free disk. After the publication, a shard has one server until there is room for its second copy.
