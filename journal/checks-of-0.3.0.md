# The checks of release 0.3.0

An independent test recorded what clients sent to local clusters under load and faults, and judged the record with a checker of its own. The machine was busy, so no speed was judged.

| commit | runs | faults | requests | acknowledged data lost | promises broken |
| --- | --- | --- | --- | --- | --- |
| `3d7234a1`, before the fixes | 5 | 49 | 203,442 | none | the order of a search, matches, an erased entity's id, merges, the restores of backups and exports, a backup during an election, a rolling restart |
| `e106fee7` | 2 | 29 | 70,512 | none | P240: [a watchlist misses a retired id that has moved](bugs/queries/watchlist-misses-a-revoked-merge.md) |
| `47aac347` | 5 | not counted | about 145,000 | none in the records; [610 of 5,201 mentions](bugs/disks/full-disks-leave-one-zone.md) in a separate test of full disks in zones | P240 |
| `17924c01` | 1 | 17 | 64,115 | none | none |
| `be462d46` | 1 | 17 | 57,040 | none | none |
| `7a15e1ea` | 1 | 17 | 50,268 | none | P242 was flagged; see below |
| `26e3fa91` | 5 | 92 | 173,485 | none | [an id after a partial merge](bugs/decisions/partial-merge-retires-an-id-to-a-stranger.md), and [the status of a replayed merge](bugs/restores/replayed-decision-forgets-its-extent.md) |
| `7737bb6e` | 1 | 13 | 20,037 | none | none, by a later judge of P37 |
| `14073e33` | 8 | 125 | 288,620 | [who revoked a decision](bugs/restores/restored-export-forgets-who-revoked.md), in a restored export | P37, [a mention that returns](bugs/decisions/returned-mention-loses-its-side.md); P34, [an epoch before a repair](bugs/salvage/repaired-epoch-stays-unreadable.md) |
| `15cb66c4` | 1 | 17 | 35,093 | none | P37; see below |

The second check did not judge growth, zones, salvages, upgrades, Kafka, S3, Python, loads without `shared_ids`, or the order in which `same` decisions give way.

Those at `17924c01`, `be462d46` and `7a15e1ea` judged no growth, zones, salvages, upgrades or connectors. Their judge of P242 goes by the epochs that clients saw. By `published_at`, as before, it failed 3 of 25 times, because a time now names an epoch only once that could be read.

At `7a15e1ea` that judge flagged 32 of 33 times, which was first taken for a bug. But the machine's wall clock had jumped ahead by 19 s and by 16 s, which the judge does not allow for, and four of the times lay in the future. By the snapshots' own dates, 29 answers are exact and four name the epoch before. Two of those fell during a publish, and two within the first jump.

At `7737bb6e`, four live ids and one retired id went with a smaller part. The judge knows only the rule of the largest part, and [an id's own side](retired-ids.md#an-id-that-survives-a-merge) now comes first. A judge of the new rule found all five right.

Two earlier runs there read almost no epoch whole, since the recorder did not pass `export_format`. Each flagged one restored audit trail. In the first, that was the export's, and the missing entry had been made after the export. The second was not examined.

At `15cb66c4`, all 183,631 placements of an id followed the manual, but 121 of 13,251 comparisons of the notes in `former_ids` did not. Two of the four causes can send an id to the wrong person: [an unrelated `different`](bugs/decisions/unrelated-different-keeps-a-strays-side.md), and [a tied mention](bugs/decisions/tied-mention-loses-its-side.md).
The other two have no case. A mention that is removed in the epoch of a merge gets no note of it, and a note survives when a noted mention joins it from a third entity.
The last two checks judged no salvages, upgrades, base loads, connectors, pages, overload or times.

## Checks that are laxer than they should be

An independent review found these after [ids were redesigned](retired-ids.md):

- `random-histories` and the checker's `the_largest_part_inherits_the_id` excuse any outcome around a revoked merge. They should demand that the id goes back to its own side.
- The checker's `successors.py` lets missing and needless redirects pass. `check_successors` of `random-histories` has the strict rule.

All three now demand [the present rule](retired-ids.md#an-id-that-survives-a-merge). The checker can do so only for the epochs whose streams it has read.

## The cases outside the tests

With `SEED=7`, at `ec5ca48b`, 184 of 190 held in the themes backups, commands, decisions, erasure, promises, queries, refits, restores, salvage, tables and users. The load was about 130 on 32 cores.

- `chain-outgrows-heap` had no epoch within its 45 s. It has failed so before, and the cause is not confirmed.
- `backup-outlives-the-cluster` lacked the new step `token confirm`, and holds with it.
- `promises-of-serve` and `many-tokens` were stopped after 700 s.
- `promises-of-a-cluster` and `wide-integers-of-polars` lacked a Python package.

At `e106fee7`, ten cases on disks held, and so did seven on the data, exports and backups of `33ad79b8`.

With `SEED=21`, at `47aac347`, 106 of 111 held in the themes accuracy, clusters, disks, epochs, security, spark and voters.

- `former-name-in-two-sources` showed [a bug of the fit](bugs/accuracy/renamed-person-spoils-an-identifier.md), and `drains-at-once` [one of the drain](bugs/clusters/drain-loses-its-connection.md).
- `kills-hide-a-placeholder` and `fourth-kill-hides-a-placeholder` [asked for too much](bugs/epochs/kills-hide-a-placeholder.md#the-case-on-another-seed).
- `spark-in-cluster-mode` lacked a Spark.

At `17924c01` and a load of 140, `dead-draining-node-vanishes` was once not judged, because the drain printed no progress. The cause is not known. The case now shows what the command said.

With `SEED=33`, at `26e3fa91`, 246 of 250 held in all themes but accuracy, promises, security, spark and upgrades.

- `decided-pair-draws-strangers` showed [a bug of the model](bugs/decisions/merge-draws-a-stranger.md).
- `chain-stops-a-purge` did not retry a 429, and `lost-file-quarantines` read a file while it was deleted. Both cases are mended.
- `many-tokens` was stopped after 700 s.

At `b6dd6aed`, 22 of 24 cases on upgrades held. `earlier-backup-forgets-its-tuning` exported with the wrong version's command, and `backup-of-each-release` expected a retired id to keep its wrong successor. Both hold since their checks were changed.

With `SEED=44`, at `14073e33`, 201 of 203 held in the themes accuracy, backups, clusters, commands, decisions, disks, epochs, erasure, refits, security, spark, users and voters; `many-tokens` was left out.
`spark-in-cluster-mode` lacked a Spark, and `spoiled-identifier` [stopped in its set-up](bugs/accuracy/spoiled-identifier.md#why-seed-3-is-not-judged), as it does at `33ad79b8`. `random-histories` held on the seeds 1 to 20.

At `15cb66c4`, the data of all four earlier formats opened whole in `serve` and on a cluster, and so did the backups of `33ad79b8` and `47aac347`.

## Leads that have no case

Each was seen once, or read in the code.

- A backup that overlaps a purge loses its hold on the log, so `restore --time` is refused until the next backup.
- Two filings that are removed by two decisions on pairs may lose their side, as tied ones do. That was seen in 4 of 5, in a case that was not sound.
- A follower that chains `to=T` and `from=T` may skip an epoch while its time is being recorded.
- A decision on entities from a first load under 0.2.0 may bind other mentions, if it is made again within 30 days while its revocation waits.
- On a single node, a salvage may miss a gap if a file of the held log is lost together with every cut that named it.
- An older epoch whose model is present, but corrupt in every copy, may answer 503 until it expires.
- A killed `--part` stands for a later load of the same files under another source, or of a file that was put in place with an older time.
- `Passport 4821A`, `TMP-48213-A` and `48213 (TBC)` count as whole identifiers in reconciliation. "Søren Højgaard" is no longer an automatic match for "Soeren Hoejgaard".
- An unlisted short form of a rare name is no automatic match, nor is Jim King for Jim Lee King.
- Aliases that only commas or slashes separate are found as similar names, at 84.
- The malformed value `"Pipes (12"), Fittings Ltd"`, in a row that is one cell short, shifts a CSV's columns without an error. Python refuses a NaN within a filing's mention.
- If every copy of a published stream that is held for the next backup is lost, the bookies count as refilling until that backup. No mention was missing.
- In a salvage of six nodes, one retired id got another successor. Whether that was right was not checked.

Four of them were followed up later:

- The decision under 0.2.0 [is now refused](bugs/decisions/old-decision-made-again-binds-others.md#a-bug-of-the-first-fix).
- The salvage's gap [was real](bugs/salvage/salvage-misses-a-trimmed-gap.md#a-held-log-proved-nothing-either).
- The bookies that count as refilling give no wrong answer: they do lack entries that a backup still awaits, and the state ends with that backup. This was reasoned, and not run.
- The salvage of six nodes left no record, and the rule that chose that successor has since been replaced. It was not run again.

A time before an upgrade that [is refused](verdicts-in-a-replay.md) is no wrong answer either. The backup does not hold the verdict, the restore changes nothing, and the whole backups on both sides of that time can be restored.

## Accuracy

At `30a088c0`, B-cubed F1 equalled that of `33ad79b8` to three decimals on all 33 sets. Three sets were measured again at `4a859868`, with the same result. At `a32fef66` it equalled that of `47aac347` on all 33. [The fix at `22baf44c`](bugs/decisions/merge-draws-a-stranger.md) has its own figures.
