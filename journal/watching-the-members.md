# Watching the members of a large cluster

## The problem

We read the code for all that grows with nodes times nodes. The totals are computed for 1,000 nodes, and none was measured at that size.

| | before | after |
| --- | --- | --- |
| Four processes a node list the members at each change | 200 MB for one restart | two events each, under 1 MB |
| Three BookKeeper clients a node list the bookies, at once and with no debouncing | 90 MB for one restart, and up to 20 GB for a start of all | the same two events; during a start, a listing about every 5 s |
| Three processes a node read the placement, which is 27,127 bytes (measured) | 81 MB for each step of a move | 520 bytes each for the loss of a node (measured) |
| A server that warms up reads the distributor's status, with the name of every worker, before each question | up to 50,000 reads of 10 KB a second | 200 a second |
| Each shard request searched the members one by one | 500 comparisons | 10 |

## Options for the lists

| | |
| --- | --- |
| The supervisor watches, and tells its children | Only a constant factor, and each child would depend on one more connection. Not built |
| A journal of changes in ZooKeeper | The end of a session writes nothing, so some process would have to keep the journal, and all would depend on it. Not built |
| A persistent recursive watch | An event names the child, so a change costs about 100 bytes a process. But a start of all nodes is 2,000 events for each of thousands of sessions, which the voters send one by one. We had taken this for the answer until we did that sum |
| **That watch, which pauses in a burst** | After eight events in two seconds it is removed. It returns after about 5 ms for each child, with one listing |

After a lost connection, the folder's last transaction and its count of changes tell whether anything was missed. So an election costs no listing.

ZooKeeper's `removeWatches` only forgets a watcher in the client. `removeAllWatches` stops the events, but also those of another watch in the same session, which therefore has to notice and register again.

## Cost, and what is left

When many of 1,000 nodes fail at once, a process learns of all but the first nine up to 7.5 s later. Nothing's safety rests on these lists.
While nodes keep joining, most new placements are still stored whole, one every 2 s.
