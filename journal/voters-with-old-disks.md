# A voter that may have an old disk

## The problem

ZooKeeper assumes that a disk never forgets. Let A, B and C log a write while D and E are away. C is restored from a
snapshot of its disk, and A and B go down. C, D and E are a quorum, elect a leader without the write, and later make A and B
drop it. The write may be an epoch, or the position of acknowledged mentions.

Yet after a loss of power on every node the cluster must return by itself, when no voter is running that could vouch for another.

## Options

Only the last was built. The others were rejected by argument.

| | why not |
| --- | --- |
| Count starts, on the disk and in the cluster | A copy taken while the node runs has the current count. It looks exactly like a crash |
| Compare inode numbers or change times | Catches `cp`, but not a snapshot of the block device |
| Rejoin as an observer, and be promoted by `reconfig` | That needs a running quorum, so nothing returns from a loss of power |
| Copy the newest peer's files before starting | Replication of our own |
| **Let ZooKeeper elect, and refuse a leader that the others do not vouch for** | Sometimes waits where plain ZooKeeper would go on |

Every start is treated as an old disk. A write that this voter acknowledged is on two of the other four, so any three of them
include a holder. `CautiousPeer` asks the others for their last transaction, and follows (or leads) only if the elected leader
is behind none of at least three. A leader can do nothing until a quorum has connected to it, so this is enough. The rule is
in `Witnesses`; the election, the copying and the log remain ZooKeeper's.

Witnesses that have just started may be old themselves. Then all four are awaited, and after 15 s three that are not empty
will do. Without that limit, one dead voter and a loss of power would keep the cluster down for good. With it, a write is lost
only when all three of its disks are old or absent. Founding a cluster is the same rule: five empty voters hear each other.

**The price.** With two voters down, a third that restarts waits for one of them, though its disk is most likely fine.
`--set trust-disk=true` is the operator's way out.

`StorageFaultsTest.anOldDiskMakesNoQuorumAndIsRefilled` plays the scene above with real processes.

## Replacing voters

The process of ZooKeeper's leader changes the voters (`Steward`), so that needs no election of its own. A newcomer was at first added
as a full voter at once, as only one more voter with an empty disk. [That was a mistake](voters-that-are-new-or-wrong.md). Every node keeps the
list of voters in a file, and asks other supervisors while ZooKeeper is out of reach, so a cluster outlives all of its seeds.

## What went wrong

- No voter was ever replaced in the first version: "Reconfig is disabled", although the settings enabled it. A `QuorumPeer`
  reads that flag when it is constructed, and we constructed ours before the settings were parsed. The drain test found it.
- A newcomer first took the highest id plus one. After the ensemble shrank, that could be the id of a voter that was cut off and
  still running, and the leader would have counted two machines as one. Found by reading; ids now come from the address.
- The checker damaged a bookie's files. One held the cluster's id, and the bookie refused for ever to start on "another
  cluster's data". When three more nodes were lost, ingest stopped. That file and the list of voters now carry a checksum.
- With only the *incoming* connections of ZooKeeper's leader blocked, clients got 21 s of 503s. The leader could still send its votes, won
  again, and the others tried to reach it for all of `initLimit`, then 15 s. They now give up after 2.5 s, and the
  longest pause in ingest fell from 22.2 to 5.6 s (`checker/check local --kinds block-zookeeper-leader`, one run each, on the shared 32-core VM).
  ([Later](losing-a-leader-quickly.md) such a leader was kept from winning at all.)
- When the leader's disk filled, four healthy voters once served nothing for 49 s. They sat in two pairs, each waiting out `initLimit` for a
  third. Some logs were lost, but the rest fit one explanation: the restarted voter gave each pair its ballot, and then refused the winner for
  want of witnesses. It now casts none until three others are of one mind, and `initLimit` is 7 s. That split depends on a race, and no test reproduces it.
- After ZooKeeper's leader was drained, the status named no leader, and the spare never became a voter. A leader that leaves
  names its successor without an election, and a voter noted its leader only at the end of one. So all four went on naming the old
  leader, were no witnesses for the new one, and ran no steward. The leader is now noted whenever a voter begins to lead or follow;
  the rule in `Witnesses` is unchanged. The checker found it (`--kinds add-and-drain-zookeeper-leader`); our own drain test had
  never drained the leader.
- The bookie listened on every interface although it was given an address. The test that connects to each port found it.
- A voter outlived its full disk, and four minutes later epochs stopped for good (`checker/check local`, seed 311). After a failed write ZooKeeper
  goes on from the tree in its memory, and appends behind the broken record. After a power cut that voter skipped the rest of the file, and came up
  with the right last transaction and a wrong tree, which no witness can tell. It logged 27,129 digest mismatches, became the leader, and brought deleted
  streams back. The voter's own messages of the full disk were lost, so that first step is inferred. Now a failed write ends the process, and a
  log with a hole in its transaction numbers fails the start (`FailStopLog`). We did not act on the digests: ZooKeeper also reports mismatches
  while a follower is sent a snapshot, and a false alarm on most voters would keep a cluster from starting.
- Two more runs stopped for good (seeds 325 and 327). Both had full disks, but it was another bug. A voter that catches
  up by a snapshot keeps its old log, which now has a gap. When it later leads, ZooKeeper sends a follower that is far behind that log from disk, gap
  and all. In both runs a follower logged `DIFF sync got new epoch proposal` for a transaction that was not its leader's first, and a digest mismatch
  on that very one. Five local voters showed it with no full disk: kill voter 1; pause voter 5; create a znode and write 100 MB; resume 5; write
  600 times; kill the leader, so that 5 leads; start 1. It served a tree without the znode. With `snapshotSizeFactor=-1` it has it: whoever is more
  than 500 transactions behind is sent a snapshot, and the leader logs `Unhandled scenario`. Those 500 are kept in memory. A snapshot empties them, and
  a start refills them only with what follows the newest snapshot. That run was made by hand, once each way; `VoterFaultsTest` now has a shorter one.
  One case is left: if that snapshot is later corrupt, and the gap ends just where a leader's term begins, `FailStopLog` cannot see the gap. [The digests](voters-that-are-new-or-wrong.md) should.
- A founding voter that has never caught up waits for all of its witnesses, so a kill in a cluster's first seconds could stall it. We first made the
  test rig wait for every voter, which only hid that. Making `cluster up` wait was no better. It is [mended now](voters-that-are-new-or-wrong.md).
