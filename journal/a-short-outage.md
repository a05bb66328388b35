# A short outage should move nothing

## The problem

On 64 real nodes with 5.6 of 7.8 GB in use, 7 nodes were cut off for 20 s. The cluster planned without them, and 6 s later planned a third layout with them.
That took 58 loads of shards. The returned nodes deleted 1 GB each and fetched other files, disks ran out of room, tasks waited 41 s for files, and the day was minutes late.
When the network healed, a candidate that had been cut off also deposed the sound distributor.

| cause | now |
| --- | --- |
| The grace was 15 s, whatever a node held | 30 s for each GiB, up to 5 minutes. It outlasts the node's membership |
| One shard without a server ended the grace of all absent nodes. With 7 of 64 away, about 3 of 256 shards are such | Only those shards move |
| The planners gave a returning node any shards | `FormerLayout` remembers the servers and the owners from before the outage |
| Moves for evenness could go to a node that was down | None is made while a node is awaited |
| A node got a shard's tasks as soon as it was planned for it | Only once it has loaded the shard, unless no other node has the files |
| A candidate took a silent leader for dead if it could reach itself | It has to reach most of the voters' nodes |

`OutageTest` plays this outage on the planner: it moves only the shards that have no server, and ends in the layout that it began with. It was not run again on the real nodes for this entry.

## The price

The files of a dead node that held 10 GiB stay at two copies for 5 minutes longer. New files get three copies throughout.
The layout is remembered only in the distributor's memory: storing it would have changed two formats, for the case that the distributor fails during an outage.
