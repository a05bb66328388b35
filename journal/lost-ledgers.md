# When every copy of a ledger is lost

## The problem

An outside check of `f378582` removed all three copies of a ledger. Epochs stopped for good, ingest went on acknowledging, and the status said that no copy was missing:
it counted ledgers on bookies that were *down*, and these were up and empty. The only way on was a new cluster.

Three copies make this rare, but three nodes of a thousand do fail together. Nearly all of the corpus is then intact, and most of what is gone is derived data.

## Noticing

These were weighed by argument; only the last was built.

| | |
| --- | --- |
| Check every ledger from time to time | Hundreds of thousands of ledgers at the target size, for something that almost never happens |
| Each bookie lists what it lacks | Needs all three to notice. One whose file was damaged while it ran does not, and one that is dead says nothing |
| **Whoever fails to read an entry reports it, and the distributor asks the three bookies** | A healthy cluster pays one listing of an empty znode every 2 s. One place tells "lost" from "on nodes that are down" |

A reader stops at its first failure, so a confirmed report also has the distributor try the other ledgers of the same three bookies.

## Going on

**Derived data** is made by the [rebuild from the record](../docs/upgrading.md), unattended. We rebuild every shard, although one segment was lost: the key index and the directory of a shard depend on
entities of all shards, and a second, partial rebuild would be a rarely run path of its own. That costs as much as an upgrade. It has not been timed on a large corpus.

**The log and the record** wait for a person. The service cannot know whether a disk is destroyed or in a drawer, and putting it back loses nothing. The consent names one
snapshot and one set of ledgers, so it cannot give up something that is lost later. Ingest is not refused meanwhile: what it acknowledges is durable, and the backlog's limit still applies.

A log ledger's readable entries are appended to the log again, and the cut steps over the ledger. Letting the epoch's tasks skip what they cannot read would be shorter, but two runs of a task could then differ.

A record segment lies in the middle of an LSM stack. Without it, older rows reappear, and newer patches lack their base. `SurvivingRows` rewrites the shard without such patches, and `RecordRepair` makes the rest consistent.
We first meant to treat every mention in the segment's key range as new. But a delta covers its whole shard, so that would have cost many ids that had survived. The entities' rows list their members, and lie on
other shards, so they give back most lost assignments, and say which entities lost mentions.

**A wrong guess.** The first version then had the search review every entity, as after a refit. With 83 mentions lost, that changed the ids of 138 that had survived. The operator is about to send the lost mentions again, so
deciding anew on less evidence only makes ids change twice. Now only entities that the repair itself has made are searched. That version was not kept in the history.

## On a cluster

Six local nodes, 24 shards, 62,000 generated mentions (`--seed 2`), on a shared, busy 32-core VM; one run each, one after another on the same cluster. The faults were made by hand, with the commands in the first column.

| fault | reported after | `coref salvage` took | mentions gone | of those, listed by entity or ledger | survivors with another id |
| --- | --- | --- | --- | --- | --- |
| `rm bookie/blobs/ID` of derived segments on all nodes | 8 s | not needed; published 22 s after the fault | 0 | | 0 |
| the same for a record segment | 9 s | 20 s | 91 | 91 | 0 |
| all nodes restarted with a `bookie/` from before an ingest | 25 s | 26 s | 1,000 | 1,000 | 0 |
| three nodes restarted without `bookie/` | 20 s | 39 s | 2,639 | 2,418 | 0 |
| three nodes killed for good | 9 s | 17 s | 1,052 | 1,050 | 0 |

Each export verified, and sending the sources again brought every mention back. In an earlier run of the fourth fault, with another seed, 291 mentions had lost both their assignment and their entity's row, and got new entities.

On five nodes, putting one of the three `bookie/` folders back let epochs go on after 31 s with nothing lost. With the distributor killed in the middle of a salvage, its successor finished it, in 60 s in all.

## What it does not do

- It cannot name lost mentions: their ids were only in what is lost. Nor can it see that a lost segment held a newer revision, or the revocation of a decision.
- It gives up a whole segment for one unreadable entry, and does not look for its rows in older retained snapshots or in a node's `segments/` cache.

## What an audit found

Four suspicions from reading the code. A test confirmed each before it was mended.

| | now |
| --- | --- |
| A bookie's I/O error counted as "no copy", so a salvage could give up data on a disk that only failed for a while | The node is listed under `down_nodes`, and giving it up takes `--nodes-are-gone`. To fail the check instead would have hidden a lasting error for ever. A file that is missing or cut short still counts as no copy |
| An old assignment could put a mention into the entity of a quarantined one on another shard, where the score is not exact | The quarantined one [leaves in the salvage's epoch](one-rebuild.md#a-mention-that-cannot-be-read) |
| Salvaging the log of an empty service published its survivors, which dropped a restore that was waiting | The restore comes first, in the same epoch |
| So did any epoch while the restore's note could not be read | The epoch waits. Only a note that was never completed is passed over |

## Decisions after a salvage

The independent checker (seed 1807) found a snapshot whose score was one decision's weight too low, four epochs after a salvage. A salvage deletes the decisions on lost mentions, and the rebuild copied the outcomes of the others.
So a "same" that a chain through a lost mention had overruled stayed overruled, with nothing left to keep its mentions apart; when the evidence joined them, `verify` counted it and the snapshot did not.
Letting `verify` count only the decisions in force would have hidden the error and left the decision unenforced. Instead a salvage lists each decision that is contradicted, or that its repaired assignments disobey, and the first pass rechecks them all.
