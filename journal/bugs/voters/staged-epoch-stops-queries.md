# Two nodes of three answered no query, and gave a wrong reason

**Found by** an independent test of the voters.

**How it showed.** One of three nodes died between the two steps of a publish, and another was restarted. After `declare-lost`, queries still got a 503, and `/readyz` said that the node was fetching its shards.

**Cause.** The 503 [cannot be avoided](../../no-safe-epoch-on-two-disks.md). The epoch may have been served on the word of the dead voter and the restarted one, whose disk may be an old copy. Serving the epoch before could go back in time, and the staged one is on two disks only. But nothing said so.

**Fix.** `/readyz` and the status name the epoch and the remedy, which is a third voter. **The queries still wait for that.** They also still wait for some seconds when a node is added in this state, since any change of the list of voters counts as a break.

**Test.** The case `staged-epoch-stops-queries`.

**Cost.** A node that is not ready can take two seconds longer to say why.
