# Version 5 of the manifest, and a salt for each segment

## The problem

Five pieces of later work each wanted a field in the manifest: segments that belong to their shard, online splitting, upgrades without downtime, rebuilds beside the epochs, and backups.
Five changes of format would have meant five readers of old data and five sets of fixtures. So the format changed once, before any of them.

Two faults of the salvage needed a field too. No block named its segment, so [another file's rows could pass for lost ones](bugs/salvage/one-bit-costs-an-entry.md#given-up),
and [a copy that had grown was given up](bugs/salvage/longer-copy-is-given-up.md) because it looked like another segment's start.

## What is in it

| field | in use now | for |
| --- | --- | --- |
| a salt for each entry | every check of a stored segment | |
| `keyParts` | the name index takes it from the manifest, and no longer from the number of shards | splitting: otherwise an erased name is subtracted from the wrong row, and stays |
| a version for each family | an upgrade of the record alone keeps the derived tables, and queries go on | serving searches while only the model is rebuilt |
| the bytes of each family | [the room for a rebuild](room-for-a-rebuild.md), which gateways work out from the outline | |
| pins | the collector keeps a pinned snapshot whole. Nothing sets one yet | rebuilds and backups that outlast a distributor |
| replicas of each entry | written and read, and always empty | segments outside BookKeeper |
| deltas | written and read in tests only | ZooKeeper's load at thousands of shards |

## Sizes

Made-up stacks of 120 entries on 4,000 shards, of which an epoch replaces three on each shard. The times are three runs of one process on a busy machine.

| entries | whole | delta | encoding the whole | encoding the delta |
| --- | --- | --- | --- | --- |
| as in version 4 | 4.72 MB | 0.24 MB | 0.36 to 0.81 s | 0.05 to 0.19 s |
| with salts | 6.75 MB | 0.33 MB | 0.41 to 0.43 s | 0.06 to 0.08 s |
| with salts and three replicas | 6.81 MB | 0.39 MB | 0.45 to 0.77 s | 0.10 to 0.22 s |

So the salts cost 43% more bytes, until deltas are stored. The outline stays at 33 KB. Replicas cost almost nothing, since an entry names them only where they differ from the entry before.

## Options

- **A salt from the epoch, the shard and the key range** would cost no bytes if the entry told its epoch. But a merge and a delta of one epoch can have the same range, and two attempts at an epoch can have different cuts.
  Those are just the files that are most alike. So it is random, and the same rows no longer give the same bytes. Nothing relied on that: each attempt already wrote its own blob.
- **The blob's id as the salt.** It is drawn only when the finished file is stored.
- **Salting only the record** would save most of the bytes. But an ordinary reader accepts any file of the right length, so a misplaced file of the query index would still give wrong answers.
- **New fields at fixed places in each entry.** A stack's name is a hash of its bytes, and an upgraded cluster has outlines with the old names in ZooKeeper. So the fields hang on flags, and an old entry keeps its bytes.
- **Pins as leases.** An [export's lease](export-leases.md) lies outside the manifest, since any gateway renews it. A job of the distributor commits its progress with an epoch, and its pin has to appear and go in the same step.
- **Deltas against a whole manifest that is written now and then** would give ZooKeeper a spike of megabytes. With a 64th of the shards in full in each delta, all are of one size, and any 64 in a row will do.

## What stays

A segment from before the salt keeps the old guesses, in `SegmentCopies`. An upgrade writes the record anew, so that lasts only until then, or where it had no room.
