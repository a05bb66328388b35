# One rebuild for upgrades, restores and lost segments

Figures are from a 32-core VM that eight other builds shared, at a load average of 60 to 95. Wall times there vary by a factor of two
from run to run, so compare CPU and bytes, or runs made side by side. "The first version" is `f378582`.

## The problem

Somebody tried the first version as an operator would.

- **An upgrade stopped the service, and said nothing.** With `Model.FORMAT` raised by one, `serve` said ready and settled, acknowledged 6,000
  mentions, and never published again. Twelve commits had already changed that number. `verify` refused the earlier backup too.
- **A restore renumbered nearly everything.** The runbook said to ingest the export's mentions into a new service. 8,907 of 206,001 mentions (4%) kept
  their entity id, 4% of the entities had other members, and the conflicts were gone. **18 old ids named other people:** an id's first 16 bits follow
  the name, so namesakes drew the same ids in another order.
- The number of shards was fixed for life, and a lost segment of summaries stopped all epochs.

All four are one problem: we had never separated what cannot be made again from what can.

## The design

The *record* is the mentions, their entity ids, redirects, decisions and the history of changes. One rebuild derives the rest
(`a2131cb`). It reuses the stages by which a refit fills its second set of tables, and then the directory's ordinary stages. So whoever changes a summary, a key
or the directory raises a number, and writes no converter.

A restore (`4fad6f6`) only has to fill the record. Keys do not depend on the number of shards, so another number needs no code at all.

### The rebuild is one unpublished epoch

| | |
| --- | --- |
| One epoch for each slice, as in a refit | A kill loses one slice. But those epochs must hold new mentions (promise 5), and nothing can resolve them until the tables are whole. Not built |
| **Passes inside one epoch** | The ordinary epoch is built on the result, so the log's cut is in it. A kill leaves the old snapshot, and the work begins again. Nobody can see half of it |

The price is that queries get 503 until it ends, and that a distributor which dies takes the progress with it. A rebuild of hours would need checkpoints. We have not run one.

It would be simpler to publish the upgrade by itself, with the old cut. But that breaks promise 5: a mention that was acknowledged just before the last
old epoch was published has to be in the very next one. 

### Slices by entity, or by handle

By handle, a shard reads its text once and in order, but an entity is rewritten in every slice that has one of its mentions. By entity, each is written once, and
the text is read at random.  Upgrading one folder of 1,030,000 mentions (`generate --seed 4711`), both at once, with
`COREF_JAVA_OPTS="-Xmx2g -XX:ActiveProcessorCount=4" coref serve`:

| slices | heap | passes | wall | CPU | written |
| --- | --- | --- | --- | --- | --- |
| **by entity** (`e227dae`) | 2 GB | 4 | 72 s | 104 s | 325 MB |
| by handle (`ceb210f`) | 2 GB | 4 | 82 s | 123 s | 563 MB |
| **by entity** | 500 MB | 17 | 86 s | 133 s | 561 MB |
| by handle | 500 MB | 17 | 107 s | 178 s | 1,028 MB |

All four gave the same score. By entity has one weakness: a huge entity falls into one slice, and an export does not say which are huge. So a pass stops at
its bound on mentions or bytes, and the next goes on from there. A corpus in which one entity has 401,776 of 1,000,000 mentions
(`generate --profile skewed --giant-share 0.4 --seed 4712`) was upgraded in 32 s and restored in 65 s, each in a heap of 500 MB.

### An upgrade moves no mention

A new model would resolve some mentions differently, and we could review every entity at once. We do not: ids are what users hold, and a change of software should not change answers
unasked. The operator asks with `POST /v1/refit`. On the ordinary corpus above, from the first version to `4f3b152`:

| | B-cubed F1 | mentions with their old id |
| --- | --- | --- |
| after the upgrade | 0.956 | all |
| after a refit, 51 s more | 0.959 | 98.9% |

### Where an upload waits

| | |
| --- | --- |
| In the ingest log | It is there already. But what is in the log has to be published within two epochs, and a half-sent export must not be. It would need a lock on ingest, and an undo. Not built |
| **In blobs that belong to no epoch** | An upload changes nothing, so there is nothing to undo, and slices can come from many machines. The list of a slice's blobs is a blob too, so ZooKeeper has no new state |

The price is that a stray feed which gets published during the upload wins, and the restore is refused.

### What we had overlooked

- **The history of changes was stored with the directory,** though it cannot be derived. It moved into the record. The first upgrade copies it.
- **Tickets order the decisions,** and a new cluster counts from 1, so revoking a restored decision would have been ignored as stale. A restored snapshot
  names its highest ticket, and new ones are counted from there.
- **Superseded revisions** are part of the record, but no request had ever shown them. Exporting them to the read token would have published corrected data. Only the admin gets them.
- **`cluster up` stopped a cluster that was not ready in ten minutes,** which would have restarted a long upgrade for ever.

### What `verify` says of an older model

It cannot recompute the score without keeping every old model's code. Exit 0 with a warning would be convenient, but 0 promises that the score was recomputed, and scripts
read no warnings. So it exits with 1 and names `--no-score`, which checks everything else. `restore` takes such an export.

### A mention that cannot be read

At first it stopped the rebuild, so that an upgrade would never cost an id. But a salvage has no old version to go back to, and one lost quarantine row was enough to stop it for good.
These were weighed by argument:

| | |
| --- | --- |
| Try every mention before the rebuild | Parses the corpus once more in every rebuild, for a bug that nearly none meets. The fit can fail too, so it would be twice |
| Give the mention a new entity inside the rebuild | A second way to mint ids, write the history and judge decisions again, which would hardly ever run |
| **After a failure, try every mention, and begin again with placeholders for those that fail** | The placeholder stays in its entity, marked. The epoch's first pass treats it as revised, and the ordinary stages do the rest |

The price: such a rebuild takes up to twice as long, and one that fails for another reason reads the mentions once before it is repeated. Above 100 mentions and 1% of the corpus it still stops,
since a version that bad should not take ids apart.

## What it costs

`SERVE_OPTS="-Xmx2g -XX:ActiveProcessorCount=4" SEED=8103 bench/upgrade OLD/coref DIR serve`, and `SEED=8104 bench/upgrade OLD/coref DIR cluster`, at `4f3b152`.
The data was written by the first version. Both have 1,030,000 mentions, and both restore into 5 shards.

| | `serve`, 4 threads, 8 shards | 3 nodes of one core, 12 shards | ids kept |
| --- | --- | --- | --- |
| resolving from scratch, by the first version | 95 s | 89 s | |
| upgrade, from the start of the processes until ready | 51 s | 92 s | all |
| restore, with checking and upload | 66 s | 102 s | all |
| restore of the first version's export, with a new fit | 73 s | 105 s | all |

So it is no bargain on a small cluster: starting it and fitting a model, which is one thread's work, take much of the time. In a heap of 500 MB and on 3 shards, the restore took 114 s.
The old tables stay until the new ones are published: 444 MB of blobs became 734 MB.

With `KILL=1 SEED=8102` on a cluster with 309,000 mentions, all nodes were killed in the middle of each rebuild. All ids were kept, after 170, 119 and 130 s. By hand, we restored three
slices into 4 nodes while killing a client during its upload, and then the distributor's node with the last client. A mention that was acknowledged meanwhile was in the restored epoch.

## What is left

- **Ids that the export does not know** can be given out again: those made after it, and the retired ones of the first version's exports, which have no redirects. A new id is one of 2^34, so
  by arithmetic 3,691 unknown ids and 250,000 new entities give 0.05 such cases, and more among namesakes. Keeping a range of ids for each restore would end that, and make each stored id a byte longer. It would not
  separate two restores of one export, and every stage that mints would have to know the range, so the [runbook](../docs/backup.md#restoring) gives the odds and the remedy instead. With
  redirects, none of 3,691 retired ids came back in four more days. (Since [mended](bugs/salvage/salvage-reuses-ids.md), by long, salted ids.)
- Nothing larger than a million mentions, or than four nodes, was tried.
