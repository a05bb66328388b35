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

Every start is treated as an old disk. `CautiousPeer` asks the others how far their logs reach, and follows (or leads) only if the rule in
`Witnesses` allows the elected leader. A leader can do nothing until a quorum has connected to it, so this is enough. The election, the copying and the log remain ZooKeeper's.

## The first rule lost data

A write that this voter acknowledged is on two of the other four, so any three of them include a holder. The first rule (`f378582`) therefore
accepted a leader that was behind none of three running voters. If those had just started too, it awaited all four, but only for 15 s, so that
one dead voter and a loss of power could not keep the cluster down. We wrote that a write is then lost "only when all three of its disks are old or absent", and took that for rare.

An outside check did just that: two voters down, then the other three; two of those back with old disks, and the intact one late. 2,925 acknowledged
mentions were lost, and two epochs were published twice with different contents. A node that is late is not rare. We had traded a promise for availability.

| | |
| --- | --- |
| Wait longer | Any limit loses the same data, later |
| Remove the limit and keep the rest | Our first plan. The model showed that it still loses a write, to *one* old disk (the second row below) |
| **Join a quorum that serves without this voter, or else hear every other voter** | As Viewstamped Replication recovers. Kept |

## The model

`RecoveryModel` is Zab's three phases for one write, with voters that restart with their own disk, any older one or an empty one. It has no clocks, and any voter may win
an election or go unheard. Whether a voter joins a leader, and whether a leader begins its term, is decided by calling the shipped `Witnesses`. The search is breadth-first over all states, up to
the order of the voters. It fails if a leader serves without a write that an earlier term committed, or if two serve the same term.

It broke every rule that we believed in but the last. We wrote the third and the fourth after thinking hard about the second.

| rule | the shortest run that breaks it |
| --- | --- |
| 1. Give up on an absent voter | The outside check's, in 13 steps |
| 2. Three running witnesses, no limit | X logs a write and returns with an old disk. Three voters without a leader vouch for X. One of them then finds the old leader again and logs the write, which commits on X's forgotten acknowledgement |
| 3. A serving quorum, or all | X promises a new leader, forgets it, and rejoins the old leader's quorum. The new leader still counts the promise, and wins with a shorter log |
| 4. ...and no voter joins a leader that is behind it | The same, but the leader takes its term on the forgotten promise, fails, and wins the next election with that higher term. It takes two elections |
| 5. ...instead, the leader asks again who has promised its term | Two leaders have chosen the same term. X's promise to one passes for a promise to the other |
| **6. ...and counts only promises made on the present connection** | None found |

Runs 2 to 5 need a disk to be rolled back, and its voter to be back, while one leader's timeouts of 3 to 7 s run, or while that leader is paused. We never saw one on real processes. They are the
faults that Michael, Ports, Sharma and Szekeres found in the recovery of Viewstamped Replication and two Paxos systems ("Recovering Shared Objects Without Stable Storage", DISC 2017). `RecoveryModelTest` keeps rules 1 to 3,
and requires that they fail. Rules 4 and 5 were never committed.

Rule 6 has no counterexample within these bounds (`RecoveryModelTest VOTERS ELECTIONS RESTARTS STALE`, one thread of a shared, busy 32-core VM):

| voters | elections | restarts | stale disks at once | states | seconds | |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 2 | 2 | 300,257 | about 10 | in the suite |
| 5 | 1 | any number | 2 | 1,146,664 | 65 | |
| 5 | 2 | 1 | 1 | 3,436,976 | 82 | |
| 4 | 2 | 2 | 2 | 1,728,102 | 42 | |
| 3 | 2 | any number | 1 | 189,582 | 6 | with one restart in the suite |

With a majority stale it finds a loss, as it must: no disk has the write any longer.

**What it does not cover:** more elections than these; changes of the voters; and a disk that is rolled back *during* another voter's round of questions, since the model takes
a round's answers at one instant. `CautiousPeer`, which gathers the answers, and ZooKeeper itself are tested only as processes. It checks safety, not progress.

**The price.** After a loss of power all five voters must return, where four did. With four voters, one down and one restarted, the cluster now waits, where it went on. An election takes one more round of
questions. The log and the status name the voters that are awaited. The operator's way out was `trust-disk`, which switched the whole rule off for as long as it was set. It is now
`lost-voters=ADDRESS`: that voter counts as one that answered with an empty disk, a case that the model covers.

Waiting for all made a new stall, which we found by reading. A voter whose files cannot be loaded deleted them only once a quorum served, and after a loss of power that quorum now waited for it.
It now moves them aside once three others answer with sound files, and answers as an empty voter.

**On processes.** The outside check's scene, on five local nodes under load with the fifth 90 s late, lost 1,140 of 2,670 mentions at `f378582`. With rule 6 (`81ea9c6` and later) it lost none on five seeds, no read
went backwards, and no epoch had two contents. `VoterFaultsTest` has it with voters alone.

## Bookies

They need no such rule, since no decision rests on a bookie's "never saw it". A stream's length is in ZooKeeper, a blob is closed by its writer, and BookKeeper's recovery, which would end a ledger
where a bookie lacks an entry, is never run. So with two old disks of three, reads fail until the third is back, and then succeed. That is an argument, and `anOldDiskMakesNoQuorumAndIsRefilled`; it has no model.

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
  want of witnesses. It now casts none until there is a leader that it would join, and `initLimit` is 7 s. That split depends on a race, and no test reproduces it.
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
