# Files on running nodes were listed as lost

**Found by** an independent test of the storage.

**How it showed.** With only the port of the nodes' files cut, the status listed 12 segments of the record as lost, said to start three nodes that were running, and advised `coref salvage --nodes-are-gone`. That was accepted. It gave up nothing in our run, where it could not write either.

**Cause.** `LostFileFinder` took a node that had been silent for 10 s to be down. The fault may as well lie in the distributor's link to it.

**Fix.** A node whose bookie is registered in ZooKeeper is never down, which was already the rule for the log. No loss is listed, and no salvage is confirmed, until it answers or stops. The status names the node and the port.

**Test.** The case `cut-link-is-called-a-loss`; `nothingIsListedAsLostWhileARunningNodeCannotBeAsked`.

**Cost.** A true loss is not listed while any running node is cut off in that way.
