# What ZooKeeper is asked

**The problem.** On 128 nodes ZooKeeper saw 2,316 requests and 324 transactions a second, and 5,289 and 912 during days. That grew in proportion to the
nodes, so 1,000 would have saturated the voters. We had guessed that the ledgers of each epoch were most of it.

## What the requests were

We turned on the debug log of ZooKeeper's `FinalRequestProcessor` in `coref cluster up --nodes 6`, and counted for 40 s at rest, on the shared 32-core VM. One run each.
The distributor's own 14 a second do not grow with the cluster, and are left out.

| for each node, a second | before | after | after, with `--shards 1024` |
| --- | --- | --- | --- |
| pings of nine sessions | 6.3 | 6.6 | 1.9 |
| the bookie lists folders of ledgers | 2.4 | 0.1 | at most 0.1 |
| the gateway renews its lease: a transaction and a read | 2.2 | 2.3 | 0.6 |
| the supervisor reads the list of voters | 1.0 | 0 | 0 |
| the bookie lists the bookies | 1.0 | 0 | 0 |
| all | 13.3 | 9.4 | **2.6** |
| of them transactions | 1.2 | 1.3 | **0.4** |

The last column's cluster was empty; its bookies would list folders as in the middle one. So a cluster *at rest* made most of what 128 nodes had averaged (18 a node).
Under `coref bench --mentions 100000 --days 3`, with an epoch every few seconds, ledgers and ingest added about 3 transactions for each node and second. **Those are not cut**: a ledger
is still created, closed and deleted in three. Their number follows the epochs, which are ten times as long in a large cluster.

- Polls became watches that were there anyway.
- Listings, the streams of a cut and ledgers' metadata are read 32 to 256 to a request. Covered streams are deleted together. The audits of the bookies no longer coincide.
- Sessions and leases are up to four times as long in a cluster of many shards (`NodeConfig.slack`). A lease's znode names its term, so nodes need not agree.
  The price is in [deploy.md](../docs/deploy.md). Observers would take the pings and reads, but each would apply every transaction, and need a heap. We did not build that.

**By arithmetic, not measured:** 1,000 nodes at rest ask about as much as 200 did, and make 400 transactions a second.

## Three storms, found by reading

- Each BookKeeper client read *and watched* every bookie's registration, although we had turned its use off: three million watches on 1,000 nodes, in voters of 384 MB. The client is now told that they are empty.
- When a member came or went, every process listed all three folders, within the same 200 ms, and again after each election. Now it lists the one that changed, at a random time.
- When the leader is lost, every session asked the voters' status ports four times a second, and every supervisor asked 13 peers. The election needs those ports too. In a large cluster
  they now pause between questions. With 2,700 sessions in one JVM (as of 300 nodes) and five voters pinned to a core each, all were back within 5 s of the leader's death, and none expired.
  The same run with a small cluster's settings did not finish, perhaps because the JVM ran out of sockets, so we have no figure to compare.

## A slow network is no death

Above 256 of our VMs, the first packet to a peer after half a minute of silence can take seconds. Nothing rebuilds for that. A bookie is lost only when its *session* has been gone for
`--lost-after`, and a session is never silent for so long; nor are the voters among themselves. What such a delay can do is send a write to another bookie, and show a bookie as down in one answer of the status.
This is by reading: we have not run on that many.
