# One nearly full node kept a drain or a rebuild from ending

**Found by** an independent test of the storage on real clusters.

**How it showed.** One of five nodes had 700 MiB free. The drain of another never returned, and after a death 6 of 49 files stayed at two copies, though three nodes had room. The status gave no reason.

**Cause.** Owners were chosen by load and zone alone. The full node refused each fetch, and told nobody.

**Fix.** A node reports that it is full, and which wanted files it has no room for. `OwnerPlanner` lets it keep the shards that it holds whole, and gives the others to nodes with room, if need be in a zone that has a copy already. The status and the drain name the node.

Taking all shards from a full node was rejected: that would copy its data to disks that are usually nearly as full. A node that has overflowed stays full for an hour, since losing its shards is what gives it room.

**Test.** The case `full-node-blocks-rebuild`, also with `LOSE=1`; `ServingPlanTest`.

**Cost.** Two more fields in a node's report. A shard may lie in two zones while the only node of the third is full.
