# With three voters, writes were on two disks

**How it showed.** One voter of three stalled, and the cluster went on acknowledging. When the other two disks were lost, so were
mentions, an epoch that had been served, audit entries and a revocation, although the third node's bookie had the mentions.

**Cause.** A stream's length, the epoch pointer, the users and the trail are ZooKeeper writes, and its majority of three is two.

**Fix.** `ThreeDisks.await` returns once all that is committed is fsynced on three voters. With four or five that is the majority; with three it asks each voter.

- An append, an audit entry and a change of users wait for it before they are confirmed. So does a request that finds its change made already.
  What takes a right away is stored first, so it holds even if it gets a 503.
- A ledger is deleted only after it, so that no past can return that needs the ledger.
- An epoch is *staged*, waits for three disks, and only then does the pointer move (`StagedEpoch`). The move may be lost, so a staged epoch is never withdrawn.
  A reader that finds one serves the epoch before only while a majority of the voters has run without a break since. Otherwise it completes the publish, or answers 503.

Lost: a quorum of three of three, which would stop queries too; and a check before the write, which leaves a window.

**Test.** `StorageFaultsTest.threeNodesConfirmOnlyWhatOutlastsTwoOfTheirDisks`.

**Cost.** While one of three voters is away there are no writes and no epochs; a spare node takes its vote after `--lost-after`. Each group of appends takes one more
ZooKeeper transaction and a read, and each epoch three. The pointer's znode has two more fields while an epoch is staged.
