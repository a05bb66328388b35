# Room for a rebuild

The reserve is now that for [one copy of the new tables](two-copies-of-derived-tables.md), and a third of the figures below.

## The problem

A rebuild writes the derived tables beside the old ones, and [in a cluster the old ones cannot go first](bugs/disks/rebuild-on-a-full-disk.md#given-up). Ingest filled the disks to their last 512 MiB all the same.
So a cluster that looked healthy could stop all epochs at its next upgrade or lost file. Nothing checked first: the upgrade claimed each folder, and only then ran out of room.

## How much it takes

The most bytes that were stored at once, beyond those at the start. `FullDiskTest`'s corpus of 10,500 mentions on two shards, with 1.22 MB of derived tables and 0.77 MB of record; one run each.

| job | peak | for each derived byte |
| --- | --- | --- |
| a rebuild after a derived file is lost | 1.50 MB | 1.23 |
| a salvage of the record | 1.93 MB | 1.58 |

The first guess was 1.5 for everything, and the salvage failed with it. That also writes the damaged shard's record anew, which is half of the record here and next to nothing in a large cluster.
So the reserve is 1.3 times the derived tables, and one shard's record. It was not measured on a large corpus, and leaves out the messages of a rebuild's pass, which have to fit the 512 MiB.

## The decision

- **Ingest leaves the reserve free** (`RebuildReserve`). Each gateway reads the sizes from the manifest's outline, and counts an even share for its own disk.
  By the planning figure of 1.2 GiB for a million mentions, a disk is now full at about 2.1 GiB for each million, where days used to go in down to 1.8.
- **A node checks before it claims its folder,** and `serve` before it listens. After a refusal the older version can go on.
  A node cannot read a manifest yet, so it asks for 0.6 times its segments, the derived tables' share of all bytes in a generated corpus. That is less than the reserve, so that a cluster which kept the reserve passes.

## What it costs

The first run on real machines with the reserve stopped at 2.36 million mentions for each disk of 8 GiB, with 3.7 GiB free. The release before had taken 3.4 million there. We had worked the figure out, and not held it against the full-size plan.
The clients said nothing for eight minutes, since they retry a 429 for ever, and the alert for a filling disk waited for a fifth to be left. Both now speak up.
`rebuild-reserve=off` lets an operator who can add disk at short notice use the rest. A rebuild that frees old tables shard by shard would need no reserve, but derived rows move between shards, so every old table is needed until the end.

## Options that lost

- **A reserve from the size of the node's folder** needs no field in the manifest. But the folder also holds retired snapshots and a refit's second generation. By the planning figures, a disk of the planned size would have refused ingest during each refit.
- **Checking only in the distributor.** It knows the sizes exactly, but by then every node has claimed its folder and taken mentions, and there is no way back.
- **Checking at every start.** A node with a full disk would stay down, and a rebuild's own files would keep it from going on after a kill.

## What stays

Something else can fill the disk, and a salvage of many shards needs more than one shard's record. Epochs then wait for more disk, as before.
