# The checks of release 0.3.0

An independent test recorded what clients sent to local clusters under load and faults, and judged the record with a checker of its own. The machine was busy, so no speed was judged.

| commit | runs | faults | requests | acknowledged data lost | promises broken |
| --- | --- | --- | --- | --- | --- |
| `3d7234a1`, before the fixes | 5 | 49 | 203,442 | none | the order of a search, matches, an erased entity's id, merges, the restores of backups and exports, a backup during an election, a rolling restart |
| `e106fee7` | 2 | 29 | 70,512 | none | P240: [a watchlist misses a retired id that has moved](bugs/queries/watchlist-misses-a-revoked-merge.md) |

The second check did not judge growth, zones, salvages, upgrades, Kafka, S3, Python, loads without `shared_ids`, or the order in which `same` decisions give way.

## The cases outside the tests

With `SEED=7`, at `ec5ca48b`, 184 of 190 held in the themes backups, commands, decisions, erasure, promises, queries, refits, restores, salvage, tables and users. The load was about 130 on 32 cores.

- `chain-outgrows-heap` had no epoch within its 45 s. It has failed so before, and the cause is not confirmed.
- `backup-outlives-the-cluster` lacked the new step `token confirm`, and holds with it.
- `promises-of-serve` and `many-tokens` were stopped after 700 s.
- `promises-of-a-cluster` and `wide-integers-of-polars` lacked a Python package.

At `e106fee7`, ten cases on disks held, and so did seven on the data, exports and backups of `33ad79b8`.
The other cases on disks and upgrades, and those on accuracy, clusters, epochs, security, Spark and voters, were not run as a whole.

## Accuracy

At `30a088c0`, B-cubed F1 equalled that of `33ad79b8` to three decimals on all 33 sets. Three sets were measured again at `4a859868`, with the same result.
