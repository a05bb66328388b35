# A failed epoch was repeated unchanged for ever

An outside check sent 120,000 mentions of 4 KB, each with 1,280 values and one agent's e-mail address, to five local nodes. Executors ran out
of memory, and the same cut was tried again without end: nothing was published in 600 s. In twelve instalments the same mentions took 172 s.
[Our earlier search](epochs-that-cannot-succeed.md) had bounded the two stages that it found, and rejected shrinking after a failure, because a
dead executor looks like an outage. Both were wrong: the next input found a third stage, and there will always be a bug that we have not found.
[The docs](../docs/operations.md#when-epochs-fail) say what is done now.

All figures are single runs on a shared 32-core VM at a load average of 70 to 110. They compare designs, and are no benchmark.

## Memory: count in one place

Two hand-made checks, in `Read` and `Admit`, gave way to one budget for each task, which the mail and the shard's writes charge, so a new
stage is bounded without knowing it. Going through the stages left this to do by hand:

| input | where it grows | bound |
| --- | --- | --- |
| wide mentions | summaries are larger than the text, and `Offer` sends eight copies | the budget; `Dispatch` and `Report` also charge what they collect |
| one id, name, key or host | one shard's mail, and one key's messages unpacked | the senders' tallies, before the shard fetches; four times a key's bytes |
| one entity with ever new values | its row, which a task unpacks whole | it accepts no more at an eighth of the budget. This splits a true entity of that size |
| a refit of wide mentions | a slice, which no share of the cut shrinks | slices by bytes as well as by count |
| unsealing a wide entity | its mentions all go to its home | by bytes for each entity |

We weighed, on paper only, a budget shared by the tasks of a process, which would suit `serve` better. But whether a task ends would then depend on its
neighbours, and a task that Spark runs again could be cut short unseen. The limit for each task is deterministic.

| the check's flood, seed | build | until all was in a snapshot |
| --- | --- | --- |
| 1 | `f378582` | never |
| 1 | before `9743eca`, on our own scheduler | 435 s. That scheduler held four shards' mail at once, so executors still died; bisection got it through |
| 2 | `20e242d`, before a rebase | 466 s |
| 3 | `f7440ad`, before a rebase | 291 s |

**A wrong guess:** that halving the cut always helps. At `9743eca`, `Gather` overflowed again and again however small the share. As far as we
could tell, the pass before had left it work of its own, an entity to unseal. So from the second overflow on, passes leave such optional work out.
The time that remains is mostly real: the model merges these mentions into a few giants, whose homes work alone for twelve rounds.

## Failures: a control tells a bug from an outage

Telling them apart by the exception fails, since Spark reports a lost executor in the same way for both. A pass with no mentions that reads the log
and writes a segment does tell them apart, and costs nothing until an epoch has failed twice. A flapping fault can still fool it, so the quarantine
is retried on a timer.

A quarantined mention is resolved as a placeholder without keys. Keeping it in a table of its own would have needed a second case in
revisions, conflicts, exports and reads; this way, entering and leaving are revisions.

`bench/quarantine/run FOLDER --bug B --poison N`: a day of 900 mentions on a base of 30,000, in `serve` with 1 GB. Every run ended with
exactly the poison in quarantine, and `verify` passed before and after the retry.

| planted bug | poison | design | first snapshot | settled |
| --- | --- | --- | --- | --- |
| exception in reading the text | 1 | bisection (`9743eca`) | 7 s | 7 s |
| the same | 20 | bisection, breadth first throughout (`9743eca`) | 10 s, with 684 in quarantine | 201 s, 22 epochs |
| the same | 20 | try the model on each mention first (`7efa6c7`) | 2 s, with 20 | 2 s |
| a task runs out of memory | 1 | bisection (`9743eca`) | 16 s | 16 s |
| the distributor does | 1 | bisection (`b2d28bc`) | 25 s | 25 s |
| the same on a local cluster, with a day of only four mentions (`--nodes 3 --mentions 100`) | 1 | six distributors died in turn (`f7440ad`) | 207 s | 207 s |

Bisection alone pays several passes for each mention at fault, and a bug in a parser hits many. So recovery passes catch the model's exceptions mention by
mention. Any other bug that hits hundreds of mentions is still slow to sift: epochs keep coming, but innocent mentions wait alone meanwhile.
Suspects are now bisected depth first, since breadth first spent each epoch's failures on the top levels again; we did not time that change by itself.

**What the planted bug found in our own code:** the JVM throws the same `OutOfMemoryError` object each time, and we counted a failure once for each object.
The same share was tried for ever, which is the very defect that we were mending (`b2d28bc`).

## On stock Spark

Local clusters, at a load average of about 75. The first two are `bench/quarantine/run FOLDER --bug B --nodes 3 --mentions 3000`, with one poison mention in a day of 91.
Both ended with exactly that one in quarantine, and verified before and after the retry.

| planted bug | seed | until it was in quarantine |
| --- | --- | --- |
| exception in reading the text | 11 | 27 s |
| an executor runs out of memory | 12 | 191 s: each failure kills two or three executors, and over 20 were started |
| two mentions throw in `Dispatch`, before `7db8a7d` | 1003 | 303 s |
| the same, with `7db8a7d` | 1003 | 93 s |

The last two are the checker's `failing-mentions` on five nodes under load, each with a host of its own. There a task that had failed on both holders
of its shard waited 15 s (`spark.locality.wait.node`) for a third node, in each of 16 failures. Now an exception that is no I/O error ends the stage once two executors
have thrown it. An I/O error still waits, since a third node does cure two full disks.

## Found afterwards

- **Halving does not shrink one entity.** A pass was halved while its decisions brought too many bytes of entities to one shard. With a company of 15 million values and two decisions a second, every pass ended at 16 decisions and took
  10 s or more, so each epoch was longer than the last. The independent checker found it (`--seed 1102 --kinds huge-entity`). Counting each entity for less (`3792120`) was not enough; [the work is now bounded where it is done](decisions.md).
- A review of where restore, salvage and the quarantine meet found seven bugs (`a401986` to `6ce7ab4`). The worst: a salvage passed over log entries that a node might hold which had gone down *after* the operator's consent; and a restore's
  jump in epochs reset the count of failures, so a bad mention was never quarantined.
