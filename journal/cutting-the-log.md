# Where the end of the log is kept

## The problem

A cut must hold every acknowledged mention (promise 5), and every later cut must hold it too (promise 2).
BookKeeper does not tell a reader where an open ledger ends: the last-add-confirmed that bookies know lags the
writer's. The starting design said to ask each gateway, and to fence the ledger of one that does not answer.

Working through the faults that we have to survive, on paper, showed that fencing is unsafe here. To recover an open ledger, BookKeeper
reads forward until `write quorum - ack quorum + 1` bookies say "no such entry". At 3/3/3 that is **one** bookie. A
bookie that is back with an old copy of its disk says just that, with a valid cookie, and the ledger is closed short of
acknowledged entries. BookKeeper's auto-recovery opens ledgers the same way.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| | why not |
| --- | --- |
| Ask gateways, fence the silent | Unsafe as above. Every epoch also waits out a timeout for a paused gateway, and needs a protocol to each |
| BookKeeper's limbo state at every start, since an old disk cannot be told from a crash | A bookie in limbo answers "unknown". After a loss of power on all nodes, all three do, and no open ledger can be recovered |
| A new bookie identity at every start | Every restart copies the node's whole disk, and after a loss of power nobody has the old identities |
| **The gateway records its position in ZooKeeper before it acknowledges** | One more write for each group of batches |

With the position in ZooKeeper (`Streams`), a cut is a read of one znode for each stream. No gateway or bookie is
asked, so a dead gateway delays nothing. A bookie's "no such entry" is never believed: the reader knows that the entry
exists, and tries the next copy. Fencing is a compare-and-set on the znode. An empty cut is one transaction and one read.

The price: ingest stops while ZooKeeper elects a leader, and ZooKeeper takes a write for each group commit of up to 2 MB.
It also means that BookKeeper's auto-recovery daemon is not used. `Rebuild` seals a stream where its znode says, and then
calls BookKeeper's `recoverBookieData` for the copying.

## Figures

`bench/storage appends blobs`: five local nodes, eight gateways, on a 32-core Xeon VM at 2.3 GHz that was shared with
other work (load about 65). A pause is SIGSTOP to a whole node for 8 s.

| | p50 | worst | failed |
| --- | --- | --- | --- |
| append of one mention | 7.4 ms | 51 ms | 0 of 800 |
| with a node paused (three runs) | 6 to 8 ms | 2.7 to 3.0 s | 0 of 3,840 |
| with ZooKeeper's leader paused (two runs) | 0.8 to 0.9 s | 6.0 s | 121 of 2,560 |
| empty cut | 3.9 ms | 14 ms | |

A blob of 100 MB took 0.9 to 1.1 s to put and 0.8 s to fetch, with 2 MB in flight; each copy costs a bookie 3.9 ms of CPU a
megabyte. Twenty seconds after two were deleted, the bookies' folders had shrunk from 724 to 70 MB.

## What went wrong

- Refilling never finished: the storage throws for an entry of a ledger that it has never heard of, where we expected
  `false`. The first run of the old-disk test found it.
- The first refill used BookKeeper's entry copier. It takes no digest manager, so we took it that it could copy a corrupt
  entry from a peer, and now verify each entry ourselves. The same check scrubs a bookie at its start, and daily.
- The test for that then failed: the corrupt entries were replaced on disk, yet readers still got a digest mismatch. The
  scrub had itself pulled them into the read cache. A bookie now restarts after such a repair.
- The status then said that all copies were there while two bookies were dead. Their registrations had outlived a restart of
  ZooKeeper. It now asks each bookie.
- A full disk silently spoiled a bookie's copies. The checker saw the garbage collector ask for 2 GB after a loss of power, and
  we first blamed a torn log. But that bookie's disk had been full earlier, and its next scrub replaced 942 entries. Two other disks had been
  emptied in between, so one blob had no good copy left. Clients saw no wrong answer. We reproduced it by limiting the size of a bookie's files:
  after one failed write BookKeeper goes on in the same entry log with wrong offsets, and moves its journal's mark past
  entries that are only in memory. A bookie now halts instead, and replays its journal (`FailStopStorage`).
- A stream's ledger was first created before its znode. Then a ledger without a znode might be garbage, or might belong to
  a paused gateway, and could never be deleted safely. The order is now the reverse.
