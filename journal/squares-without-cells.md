# Removing the squares, without cells

**The problem.** The starting design divides a large cluster into cells of about 32 nodes, each with bookies
of its own, because an early trial had found two things that grow with the square of the cluster: an exchange
from all to all, and every BookKeeper client watching every bookie. The exchange now takes two hops over a grid of its own
([one exchange](one-exchange.md)). For the rest, we read through what each node asks of ZooKeeper and of its peers,
and multiplied. **The figures in this table are arithmetic, not measurements:** 300 nodes, 1,200 shards, and 100 segments a shard.

| what each node did | on 300 nodes | now |
| --- | --- | --- |
| its bookie listed all ledgers every 10 s, to find which of its own were deleted | 3 MB each; 90 MB/s from five voters | lists the folders of about 20 shards |
| its bookie read every ledger's metadata every 10 minutes, to find any that it lacked | 36 million reads, all at about the same time | the same folders; all ledgers only when it starts |
| its gateway read the whole manifest of each epoch | 2 MB each, with queries waiting; 600 MB an epoch | reads an outline: 8 bytes a shard |
| its executor wrote to bookies chosen at random | connections between all pairs | to the shard's servers, and three neighbours |
| its status read every ledger's metadata | 120,000 reads for each look at the operators' page | a count stands for five times as long as it took |
| (the distributor) deleted blobs one after another | some 10,000 round trips an epoch | 128 at a time |

The bookies' watches, which the cells were meant for, had been turned off before: a client watches two folders, not each bookie.

## Cells, on paper

A cell would have been a BookKeeper cluster with its own folder in ZooKeeper. It bounds the first two rows, at
32 nodes' worth of ledgers for each bookie, and the fourth. It does nothing for the manifest. And it is one more thing to get right: which
cell a new node joins, what happens when one shrinks below three, how a shard moves between cells, and how a task reads another cell's log.
We did not build it.

## What we built

**A folder for each shard.** A blob's id holds ten bits of its shard, and a small ledger manager of ours files its metadata under them
(`LedgerFolders`). A bookie lists the folders that it has ledgers of. That alone would gain nothing, since a random third copy gives every
bookie a ledger of every shard. So the third copy goes to one of the three nodes that follow the shard's first server in a ring
(`Ensembles`). One fixed neighbour would list less, but a lost node's thirds would all go to one other. Hashing the shard
to a node would leave disks as uneven as a Poisson count of four.

These neighbourhoods overlap and need no setting. They are only a preference: if the neighbours are down, the copy goes anywhere, and
that bookie lists one more folder.

**A name for each stack.** A query used to carry its shard's hundred segments, so that a shard server needed no idea of the epoch
([reading shards](reading-shards-that-may-be-wrong.md)). It now carries a 64-bit hash of them, which keeps that property. Servers
have their stacks from the distributor's request to load them, and read the whole manifest only if they missed that. We
considered manifests as deltas, which only divides the square by ten, and fetching a shard's stack when a gateway first needs it,
which at seven queries a second on each gateway would have put ZooKeeper into nearly every query.

## What is still square

The first two have [since been cut](what-zookeeper-is-asked.md).

- Each client reads every bookie's registration once, and every process reads the list of members when it changes. A bookie
  lists the bookies every 2 s: about 1 MB/s at 300 nodes, and 10 at 1,000.
- If *all* nodes restart at once, each bookie reads every ledger's metadata. The cluster serves meanwhile, but ZooKeeper would be busy for minutes.
- A gateway ends up connected to every shard server. That is a few hundred idle sockets on each node.
- The whole manifest is one znode, kept for the retention. It would reach ZooKeeper's limit of 16 MB at about 6,000 shards (extrapolated), and
  the voters' heaps much sooner if epochs are short.

What ZooKeeper and the distributor really bore, up to 128 nodes, is in [scale.csv](../bench/results/scale.csv).
