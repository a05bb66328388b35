# Zones

**The problem.** Copies, servers and voters were placed without regard to racks. Of nine nodes in three zones, the five lowest addresses voted, so one zone could hold a majority, and all three copies of some ledgers.

## The choices

**A node's zone is part of its name in the list of members,** which every process already watches. A listing stays one request, and a cluster without zones stores what it stored before.

**BookKeeper's policies did not fit.** `RackawareEnsemblePlacementPolicy` and `ZoneawareEnsemblePlacementPolicy` choose a whole ensemble. We must be able to name two of the three, since a shard's servers
[read their own bookie's copy](three-copies.md). So our policy, which extends the first and keeps its order of reads, picks one bookie after another from the zones with the fewest copies so far. The same
rule replaces a bookie, for a writer and for BookKeeper's own re-replication. Neither stock policy was run. The third copy's few neighbours now come from a ring in which the zones take turns: with addresses
that are sorted by zone, a whole zone would have had the same three.

**Spread if possible, and never refuse.** Refusing writes without three zones would stop the cluster in the very failure that zones are for. So with one zone down, copies go two and one. That makes a repair
necessary: each bookie moves a copy of its ledgers to a zone that has none, by the call that drains a node. It waits until the writable bookies have stayed the same for `--lost-after`,
or else the first node of a returning zone would be sent everything. The same repair gives zones to an existing cluster. A node that has not yet heard of the members writes nothing.

**Voters move one at a time,** by the steps that replace a lost one, while a zone has two more than that of some spare. The leader is never the one to go. A shard's two servers are in different zones first, and evenly loaded second.

## What was measured

`StorageFaultsTest` founds six nodes with three voters in one zone, waits until one has moved, and kills that zone during writes. Everything acknowledged is read back, and when one node of it returns empty, it is sent a copy of everything.

The whole service, on one 32-core VM at a load of about 150, with TLS:

    coref cluster up --nodes 6 --zones a,b,c --dir DIR
    checker/check remote URL... --seconds 150 --mentions 200 --queries 50 --gone 2 --seed 1821

After 67 s the zone of ZooKeeper's leader was killed and its folders were deleted. No promise was violated, with 25,232 mentions acknowledged. Of 4,144 queries at the other nodes 12 failed, ingest paused for 5.9 s,
and an epoch was 53 s late. When the zone came back empty, a copy of 496 ledgers moved to it within a minute.

**On real machines,** at `22962cfe`, one run: nine AMD EPYC VMs of one core and 4 GiB, three in each zone, with 18 shards and TLS, no added delay between the zones, and a client of two cores.

    coref node ... --shards 18 --zone ZONE
    checker/check remote URL... --seconds 300 --mentions 300 --queries 90 --gone 3 --seed 1831

Three of the founding voters were in one zone, and they had become two, two and one 39 s after the start. Two faults followed, each on the zone that then held both ZooKeeper's leader and the distributor.

| at the other zones' nodes | one zone cut off for 65 s | then another destroyed, with its disks |
| --- | --- | --- |
| queries that failed | 242 of 5,813 | 199 of 9,932 |
| their p99 | 1.6 s | 1.3 s |
| the longest pause of ingest | 9.6 s | 9.6 s |
| an epoch was late by | 56 s | 58 s |
| every ledger had three copies again after | 43 s | 48 s |
| no warning was left, after the zone's return | 40 s | it did not return |

**No promise was violated, and nothing was lost** of 67,300 acknowledged mentions and 378 decisions. Six exports were verified. The corpus was tiny, so the times of rebuilding are mostly the 30 s of `--lost-after`, and say nothing of full disks.

**Left as it is:** a copy that has moved stays on its old bookie until its ledger is deleted, as on a lost node that returns.
