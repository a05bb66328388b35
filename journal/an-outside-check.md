# Checking the promises from the outside

**The problem.** Those who built a system test the failures that they thought of. So the checker was written by
someone who saw only the contract and the user documents, and no source. Its results are in
[the checks of 0.1.0](checks-of-0.1.0.md); this is how it came to be as it is.

## Record first, judge later

Clients only record, on one monotonic clock, and a separate program judges. A check can so be tested on a
doctored record in a millisecond, and an old run can be judged again after a check has changed.

A general checker of linearizability was not tried. Every answer names its epoch, so the order that such a
checker would search for is given, and each promise is a sort and a scan.

The hard one is freshness. "The newest epoch when a mention is acknowledged" cannot be seen from outside. But no
later request may be answered from an older one, so the lowest epoch answered to any request begun afterwards is an
upper bound. Each writer reads the epoch right after its acknowledgement, which makes the bound nearly always exact.

## Faults that are real

Killing a process leaves its unsynced writes in the page cache, so it tests no fsync. Each node therefore gets an ext4
image, and a loss of power is ext4's shutdown call without a flush. The same image can really fill, which is
how the worst bug came to light. Partitions are nftables rules on a bridge between network namespaces.

A fault lasts until the other nodes have published two more epochs, and not for a fixed time. A paused distributor is
then surely deposed when it wakes, on a fast machine and a slow one, and healing cannot flatter a figure.

## Can it fail?

- Doctored records: each test names the check that has to notice.
- The owners of the code wrote one bug for each promise, which were applied unread. `checker/check planted` caught
  all five at the first try (`f29c2c1`), with 314, 292, 89, 1 and 11,811 violations of the promise in question.
- A probe of a port passes if it gets no service, and so does a probe that speaks the protocol wrongly. They were
  tried once by hand against a ZooKeeper pair and a bookie with no authentication. All eleven were served.

## Where the checker was wrong

- **It missed lost data.** In one run a segment lost its last good copy in the ledgers, and all five promises
  passed, because the nodes still served it from their own files. What gave it away was a side check, for
  `OutOfMemoryError` in any log, which we first took for a harmless torn file. A local run that does not get stuck now ends by deleting all
  nodes' segment files, before the last snapshot is read. Earlier runs prove less for that reason.
- **It believed the status.** A bookie that could not start went unnoticed for three minutes, until the run had
  removed the nodes that stood in for it. Recovery now includes that every bookie listens.
- **It excused two of Spark's ports.** A failure counted as a refusal if it mentioned authentication, and a stack trace
  did. Now only the message counts.
- **It blamed a fault for the next one.** Figures ran 5 s past the healing, by when the next fault had struck. One
  miss that we reported, 12 s of 503s for a leader that was cut off, was of that kind. A window now ends where the next
  fault is prepared. A second reader found that this turns 34 misses in 12 runs into passes; none came back when the
  windows were stretched to half a second before the next fault. The 5 s after a healing are now rarely seen in full.
- **It ran out of ports.** A connection for each request is simple, and no fault leaves a dead one behind. At 2,000
  queries a second on real machines, 15% of the queries during one fault "failed", all of them in the client. Connections
  now live for a second. That run's figures for queries and ingest were thrown away.
- **It asked the dead.** After three machines were destroyed, reading the last snapshot timed out on them in turn,
  and `progress` failed. The last reading now uses the nodes that are left.

## A second reader

The checker then passed to a second person, who has not read the source either, and who listed the promises afresh.

- **A change that excused too much.** `e79fa40` let the last reading pass over nodes that were silent. `b2fb73f` made local runs
  as strict as before again, but a remote run still excused any number, so a node that had crashed by itself went unseen. Now a run
  says how many it will destroy (`--gone`), and every other node has to answer.
- **Promises without a check.** A search index that lost entries would have passed, as would ids that changed with every epoch, a refit
  that never ended, and all of `coref serve` and `coref ingest --wait`. The check of refits failed on its second run (bug 12).
- **Faults that were all alike.** Each was clean, single and final, and struck a tiny epoch. The new kinds are dirty (lost packets, a node
  that runs a tenth of the time), repeated (during a start, a refill, a drain, a recovery), or strike an epoch of tens of thousands of mentions.
- **Decisions** are judged like mentions, with one addition: the last *ruling* wins, and rulings may overlap or be in doubt. A state is allowed
  if some request for it was not surely overtaken by one that is due. Analysts keep to circles of six mentions, or no chain or contradiction would
  ever form. The feed of changes is compared with one that the checker computes from two epochs' assignments.

Where it was wrong this time:

- **A faster system made the check weaker.** A fault lasted until two more epochs had come. Once recovery took 4 s, a cut ended before the
  node's ZooKeeper session did, and the planted bug in *forward only* was **missed** (`e3f2c6f`). A usual outage now lasts 10 s at least, and the bug is
  caught again. It showed in only one of two such cuts, so its run has three. Without planted bugs nobody would have noticed: every run was green.
- **Faults raised their own bar.** "Late" was measured against the run's median epoch, which faults lengthen. It is now the lesser of that and the
  median before the first fault. And the first sight of an *old* epoch counted as progress.
- **It sent half of the load.** On a busy machine each client woke late and never made up for it: one run at "2,000 queries a second" had about 1,100.
  Clients now keep to a timetable.
- **Latent damage needs a sequence.** Bug 13 took a full disk, then a loss of power four minutes later, then that voter's election. A random order
  found it, once in about 200 faults. Two attempts to script the sequence (fill a voter's disk, force an election, restart it, force more until it leads;
  seeds 315 and 316, on the broken commit) got the torn write but not the hole, and were thrown away. So the checker has no fault that surely brings that bug back;
  the test that came with its fix does.
- **The same symptom was not the same bug.** Two more runs stopped for good with voters that differed, both after full disks, and we reported them as
  bug 13. The voters' logs showed another cause (bug 14), which its fix did not cover. Both were seen only because epochs stopped: the checker does not
  compare the voters' trees, so a difference that harms nothing yet goes unseen.

## Cost

A fault takes about 25 s, most of it the wait for new epochs, and a cluster of five nodes keeps about six cores
busy with JVMs that start and compile. So the campaign ran on two or three clusters at once, over many commits, and
mostly with the optimising compiler off. Judging a run of eight minutes takes 21 s (39 s with Python's cycle collector
on). All on a 32-core Xeon VM at 2.3 GHz that other work kept at a load of 40 to 100.

## A third reader, after a day of changes

Stages, rows, the search index, the gateways and the joining of voters were all rebuilt in one day. A third person, who has not read
the source either, listed the promises again and ran the checker on the newest commit as the changes landed.

- **The voters' trees** are compared every 2 s, by the digests in the status. Two bugs had shown only once they stopped the epochs.
- **Remembered answers.** Random questions seldom repeat, so a cache that outlived its epoch would hardly have been hit. A fifth of the
  questions are now recent ones, at any node, and one question must have one answer in an epoch.
- **Successors.** A look-up of a retired id answers from the newest epoch, by when its successor may be retired too. The checker reads all merges from the
  feed and follows the chain; where shares are equal, either will do.
- **Young clusters.** Every run had waited for three epochs before its first fault. Now a run may open by losing a founder, or by growing from three.
- **Room and floods**: a refit and a flood on disks with 15 to 60 MB to spare, a node lost beside cramped disks, and 2,000 clients at one core.

None of the new checks found a bug. An old one did, by luck: the feed of an epoch that is taken in several passes was wrong (bug 23). The feed is compared
for few epochs, and only an overload makes such epochs. `overload` now compares one of its own.

Where it was wrong this time:

- **A faster system outran the flood.** Two clients a node offered only seven times what was resolved, and the checker's own probe failed in seeds 801 and 804. They
  spent their time making batches. There are now eight, under the same limits; a second reader accepted the change. Even so, one flood of four then reached only nine.
- **It searched for a name that it had never sent.** A flood can end between the making of a batch and its sending. A revision of one of those mentions was sent later, under
  another name, and a search for the first name "missed" it (seeds 801 and 904). The check already passed over mentions with two bodies, but had counted only the bodies that were sent.
  Our first mend passed over every mention with an unsent body, and a second reader found eight sound searches in 2,053 that it no longer judged. Now a search records whose name it took, and only those of an unsent body are passed over.
- **We read a log wrongly.** Spark's executor says "self-exiting" when its driver dies, and we reported that every worker restarts cold. The processes stay.
- **One fault was blamed for the one before.** At peak load with a fault every 90 s, most failed queries were at the node that had just come *back*, with cold JVMs, for 60 to 80 s.
  That led to a fix in the gateway. Faults are now 130 s apart, and the return is reported by itself.
- **The corpus is too small for some bugs.** Bug 21 needs a lost node's copies to fill the other disks: gigabytes. `gone-from-nearly-full-disks` passed on a
  commit that had the bug. It shows only that the fix does not stop the rebuilding for good.

## A fourth reader: stock Spark, lost ledgers, upgrades

The checker gained Spark's masters and workers as targets, combinations of faults, hard input, lost ledgers, and upgrades and restores under kills.
[The results](checks-of-0.1.0.md). This reader wrote none of the product, but did read a few lines of it: to plant a failure, and to name the cause of bug 25.
The logs of the runs before `962b518` were lost with the machines that held them. What this section says of those runs is from notes, and cannot be checked again.

- **A salvage and a restore break the promises on purpose.** Teaching every check to excuse them would have weakened all of them. So they come after the
  clients have stopped, and are judged by comparing exports. An upgrade needs no excuse: the clients go on through it.
- **The new checks were run against `f378582`.** Old disks lost 438 and 1,074 acknowledged mentions there (seeds 1006 and 1118), and the huge entity ran a process out of memory
  and stopped the epochs (seed 1119). `wide-filings` passed there (seed 1120), so it does not show the bug that it was written for. Its
  120,000 mentions probably arrive over several epochs.
- **The analysts found bug 25.** A test of reading a huge entity makes no decisions. The checker's clients do all things at once.

Checks that were changed, and why:

| check | was | is |
| --- | --- | --- |
| a stranger's download from Spark | any failure that did not speak of the secret counted as served | stock Spark always answers so. It now asks for blocks and for files that exist, and any frame of data, secret or mention id counts |
| a decision never changes | all fields equal | the stream now gives a `ticket`. It is compared between streams, and the rest as before |
| a snapshot's figures never change | all fields equal | the same, but that a newer version may add a field to an older epoch |
| the feed of changes | one entry for each entity | an entry with exactly 1,000 destinations may be continued |
| statuses | no 422 | a 422 for the explanation of a wide mention |
| search, and contradictions | in every epoch | not in unsettled epochs with a quarantine, after a failure was planted |
| a lost ledger is noticed | after one removal of its files | the same, but it strikes again if a file came back and epochs go on |
| a mention's digest | `"attrs": {}` differed from none | they are the same. Seed 1003 reported two such mentions as never sent |

Where it was wrong:

- **Its first test of old disks passed on the commit that had the bug.** It took the status's list of voters for all of them, saw three, and so restored only one
  old disk. The list has only those that are up. Only the run against `f378582` showed that.
- **We expected a stranger to get shuffle blocks,** since Spark looks a stream up before it asks for the secret. With encryption off we sniffed live stream ids, and asked 730,000
  times for the next ones from another connection. None was served: Spark 4.3 binds a stream to its connection.
- **We lost a whole check.** 25 runs at `27ee872` kept their logs only on rented machines, which went away just after one run had shown a violation and one a traceback.
  We ran every kind again, and now copy each result off as its run ends. The traceback did not come back.
- **A fault that lost nothing** (seed 1215). It deleted every copy of a shard's record, and waited for the status to say so. But a small blob is also in the bookies'
  journals for some seconds, and they replay it when they start, even after a SIGTERM. Here it was, by its size, the merge of all the others, and epochs rightly went on.
  Our first mending removed the files until none came back. That costs a restart for nothing in the usual case, where an older segment is lost anyway, and one pair of blobs came back twice.
- **The idle search would never have run.** The writers do not pause for 30 s, and on the checker's mentions it gains too little to publish. The `idle-*` kinds first send
  a generated corpus, silence the writers, and fail if no epoch is published, with up to three corpora. That failure is how we saw bug 28, and their large epochs showed bug 27.

Bug 26 needed no fault. It showed twice in 994 epochs, because the checker compares the entities of two epochs in a row. A fuzz test then found it in 21 of 35,000 changed entities.

## A fifth reader: bulk loads and erasure

This reader wrote none of the product either, and read only the lines that a planted bug patches.

- **One machine for each run.** Eight runs on one busy VM had taken hours, and were lost with it. On 24 rented machines, 311 faults take 19 minutes and 43 core-hours, and each result is copied off as it comes.
- **A bulk load sorts mentions by name,** so the checker's load has revisions under other names, whose bodies fall into different passes.
- **Erasure excuses a missing mention, which is what a lost one looks like.** Passing over every id that a client had tried to erase would have hidden a loss behind any request that timed out. So an absence is excused only
  from the epoch after the request began, and only if no later snapshot's list of erasures lacks the id. `tests/test_erasure.py` has that case.
- **A search of the disks can pass for want of sight,** since segments are compressed. So each purge first has to find its word in some file. The planted bug, which keeps the bookies' journals, was caught on all five nodes.
- **Two features that each passed did not pass together.** Erasures run in every run, and not as a kind of their own, so the first salvage with them showed bug 33.

Where it was wrong:

- **A seed was written down without its kinds,** so seed 1602 cannot be repeated. A run now prints its command line, and [a list](checks-of-0.1.0-commands.txt) keeps them.
- **It returned a lost ledger to a bookie that no longer counted** (seed 1818). It had taken every file of that name for one of the three copies. It now returns all but two, which is one unless a former bookie has the file too.
- **It deleted the export that `coref verify` had rejected** (seed 1807), which was the best evidence of bug 32. Such an export is now kept.
- **`huge-entity` relied on a bug.** Its entity passed the documented limit only through the merges that bug 31 was about. The size that it asks for on nodes of 4 GiB fell from 10,000 mentions to 4,000. So that nothing is
  checked less, the old size is asked for in a second run, whose executors are larger and whose gateways are not.
- **It took a repeated erasure for a write** (seed 1913), and a 410 for the revocation of an erased mention's decision for an undocumented status. Both came from writing the checks before the documents.
- **It followed one mention to find the huge entity** (seed 1931), and so could read a small one. It now takes the largest that a search finds.
