# A dozen real nodes, as their users run them

## The questions, written before the runs

1. **12 one-core nodes of 3 million, for 0.4.0 and for 0.5.0 before its speed work.** How long is a day through one `coref ingest --wait`, beside queries and a feed? Which of 20 days in a row are slow, and why? One machine cannot say: its page cache is ample, its packets are free, and its disks do not fill.
2. **32 nodes.** Do lending, and the cluster's cache of replies, gain 5%? Lending needs uneven machines, and ten were too alike. A build that switches each off while a file exists lets the same processes take turns, day by day.
3. **12 nodes again, with the speed work.** The same days; a day during a purge; two nodes destroyed that serve one shard; the same with two copies and a killed distributor; and a day while the nodes double.
4. **140 nodes.** Does a seed get its vote back, and is there a quorum within 30 s of a loss of power on all? The flood of a voter showed on no smaller cluster.
   With 3 million mentions each, they also show what a dozen cannot: a day with mail in two hops and without lending, and a day that loses three nodes, which twelve do not survive.
