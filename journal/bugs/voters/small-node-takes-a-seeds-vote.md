# A seed's vote went to a small machine for good

- **Found by:** the testers' reports on the shapes of clusters and on real machines.
- **Showed:** four of six replacements went to a node with one core, while a large one was spare. On 140 nodes such a node later led ZooKeeper.
- **Cause:** spares were chosen at random, and only zones moved a vote back.
- **Fix:** each node puts its cores and memory into its live znode. `VoterChoice` has one rule: zones first, then cores, memory, and being a seed. A vacancy is filled at once, and a vote moves to a better node once that has been up for two minutes. A node whose voter did not catch up is passed over for an hour, which chance did before.
- **Test:** `VoterChoiceTest` tries all 6,435 clusters of seven nodes in three zones and of three ranks, from each of 21 sets of voters, against the best set. Also `EnsembleReconfigurerTest`, and the case of this name. By hand, on six equal nodes: a seed had its vote back 127 s after its start, and none of 1,008 queries failed meanwhile.
- **Cost:** a returning seed causes a second change of voters. That takes an election if its stand-in leads ZooKeeper, and a takeover if it is the distributor. Memory counts by the nearest power of two, so two equal machines on either side of 5.7 GiB differ.
