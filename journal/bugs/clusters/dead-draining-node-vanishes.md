# A node that died during its drain vanished from the status

**Found by** an independent test of the storage on real clusters.

**How it showed.** The status no longer listed the node, and `cluster drain --id` said that no node had that name.

**Cause.** A member that stayed away was forgotten if its drain had begun, whether or not that had ended.

**Fix.** The command records the end of a drain in the node's flag. A member without that record is listed as lost.

**Test.** The case `dead-draining-node-vanishes`.

**Cost.** If the command was interrupted, the node stays listed as down until it is run again.
