# Checking the promises from the outside

**The problem.** Those who built a system test the failures that they thought of. So the checker was written by
someone who saw only the contract and the user documents, and no source. Its results are in
[docs/faults.md](../docs/faults.md); this is how it came to be as it is.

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

## Cost

A fault takes about 25 s, most of it the wait for new epochs, and a cluster of five nodes keeps about six cores
busy with JVMs that start and compile. So the campaign ran on two or three clusters at once, over many commits, and
mostly with the optimising compiler off. Judging a run of eight minutes takes 21 s (39 s with Python's cycle collector
on). All on a 32-core Xeon VM at 2.3 GHz that other work kept at a load of 40 to 100.
