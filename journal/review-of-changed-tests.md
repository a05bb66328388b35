# A review of the changed tests

A reader who wrote none of the changes asked of each: was the old test wrong, and is the new one as strict?

## Changed since `33ad79b8`

| test | was the old one wrong? | verdict |
|-|-|-|
| `SalvageTest.assertThatSendingAgainMendsIt` | **No.** It had met a bug: a salvage puts a retired id back in use | Strict again in all tests but the one that meets the bug. `salvage-revives-a-retired-id` shows it: 25 of 40 ids, at `33ad79b8` too. `RecordRepair.CheckEntitiesStage` deletes the redirect |
| `SalvageTest`, a lost record | Yes: it forbade the split after a revocation | Freed mentions could go anywhere. Now none may join another, or leave those it was with at first |
| The checker's `successors.py` | Yes: a revocation now moves a redirect | Such an id could lead anywhere or answer 404, even before the revocation or after a refused one. Now only afterwards, and only where the feed can have taken its mentions. It does not require the move; `unmerged-id-names-a-stranger` does |
| The checker's `writers.py` | Yes: its rows change their party on purpose | No load without `shared_ids` was left. Twenty further rows now go without it |
| `random-histories`, redirects | Yes, as for `successors.py` | It took any known id. Now only one that held most of the mentions, unless the epoch cannot be read or there are over 1,024 |
| `random-histories`, decisions | No | Wider, but pairs that a decision on entities reaches are judged by rules, not predicted. `ONLY_PAIRS=1` gives the earlier workload |
| `random-histories`, empty `attrs` and order by size | Yes | As strict |
| `sound-files-are-newly-refused` | In part: its two-line address is ambiguous | It had been dropped. It is back: loaded, or refused with `--quotes on` and then loaded whole |
| Six copied cases that call `recovery.settle` | No | They waited 300 s for 120. Put back. The other copies differ only in names and layout |
| `MentionAttacherTest`, `RestorePlanTest`, `BackupTargetsTest`, `test_feeds.py` | Yes: each required behaviour that was mended | As strict or stricter |
| `LoadsTest`, `SalvagerTest`, `AccessArchiveTest`, `EntityDecisionsTest`, `AttributeTermsTest` | Code was replaced or moved | Their assertions live on |
| `BackupRestoreTest`, `test_backup.py`, `SegmentFaultsTest` | | Stricter: suspended tokens, an exact message, no wait of 5 s |

The rest gained assertions, or followed a renaming.

## Loosened between `66293c16` and `33ad79b8`

| test | verdict |
|-|-|
| `late-decision-without-ticket`, `only-try-of-a-removal-comes-late` | Put back, and **both fail**. The first can hold only if a plain request may not make a revoked decision again. The second has a new control, since its old one met the bug too |
| `SyntheticCorpusTest` | 10% again. It passed on seeds 1 to 24 |
| `EpochResolverTest` | 2,500 again. It passed on seeds 1 to 40 |
| `EntitySearchTest` | 8 shards again, not counting those of the index of sounds, which came later. With those, 9 |
| `NodeSpeedsTest` | Judging by one stage is gone. The heavy shard is now checked after every stage |
| `ShardTest` | 23 layers fail in two of four draws. That rule of merging is gone, and 33 follows from today's. It costs speed only. Left |
| `ClusterStorageTest` | `RegisterFaultsTest` now loses the table and restarts real voters |
| `SparkDriverTest` | Its mechanism is gone. Real JVMs meet such faults in `mentions-exhaust-the-workers`, `full-disk-keeps-post` and `read-only-worker-folder`; `./test` has only the first |
| `nodesLostOneAfterAnotherLoseNothing` | Left. `node-dies-while-a-voter-joins` strikes in the window that it lost |
| `revisions-outgrow-their-room` | Strict enough: it fails with its bug planted, and holds without |
| `random-histories`, three terms and `--above` | Left. Each excused mention must agree after a refit |
| `changes_are_kept`, `upgrade-under-kills` | The old ones were wrong: they forbade a documented 410, and awaited a conversion between equal formats |
| Two minutes for founding, P97, P198 | Changes of the product, not of a test |

The checker's planted bugs were not run again.

## Kills and a placeholder

`kills-hide-a-placeholder` and `fourth-kill-hides-a-placeholder` failed with seed 11: 488 entities, where 490 were required.
The cases were wrong. `66293c16` joins the same twelve pairs, and both builds do so without any kill. Beside the name, those share a month of birth, a home or an employer. The bug had left 328 entities.

The bound of 490 stays, unless a run without kills gives fewer. Then the kills must not cost one entity, and 480 are the least.

## Changed since `26e3fa91`

The last commit reviewed is `22baf44c`.

| test | was the old one wrong? | verdict |
|-|-|-|
| `ClusterStorageTest.aSmallEpochStoresLittle...` | Yes: its total depended on the tests before it | A chain could end at 1.7 manifests, where the design says about four. Now it must reach 64 bytes a segment. The total is no longer bounded, so a larger head goes unnoticed |
| The checker's `successors.py` | Yes: an id's own side now beats the largest share | It took the feed's first share on trust, unless that epoch was streamed. `only_a_side_beats_the_largest_share` restores the old rule for ids that can have no side. Stricter on ties and redirects |
| The checker's `inheritance.py` | Yes, likewise | Stricter where `former_ids` was read. Where that stream fails, it skips every entity that a `same` has ever named, and not only revoked merges. Left: the sides are unknown there |
| `random-histories` | Yes, likewise | Stricter: it models the sides itself. It took the service's word for them after restoring an export without any, which could hide `restore-revives-an-undone-merge`. That excuse is gone |
| `AnalystEndpointsTest` | Yes, likewise | It takes the sides from the service. `random-histories` judges those |
| `BackupUpgradeTest.oldService` | Yes: its unpacked folder is a copy, and has to be refused | It now plants a record of the folder, which 0.2.0 never wrote. `FolderIdentityTest` now checks that an original is recognised. The whole upgrade in place needs an earlier release, so `./test` lacks it |
| `merge-with-quarantined-is-held` | Its way into the quarantine is gone | It looked at the quarantine an epoch before the merge. Now just before |
| `UpgradeTest`, `BackupUpgradeTest`, the former ids | Yes: an upgrade adds sides | As strict for all that the old export has |
| `UsersTest` | `overrule` is gone | As strict: no late try undoes a grant, and the next try cannot be held off |
| `dead-draining-node-vanishes` | Its set-up raced | As strict. Only a drain that has already ended is repeated |
| `LocalDamageTest` | Yes: neither `f378582` nor `33ad79b8` trims the newest log | As strict |
| `revocation-joins-chains-beyond-the-heap`, `EpochBuilderTest` | They showed a known limit | Stricter |
| `chain-stops-a-purge` | Yes: it forbade a 429 | As strict: every decision must be taken in the end |
| `same-table-conflicts-after-an-upgrade` | It needed an earlier build | The same assertions. With the fixture, every seed has the same people |
| `SearchNameTest`, `FsyncTest`, `MainJobTest`, `ServingPlanTest`, `ClientTest` | A term, a name or a format changed | As exact |
| `RetiredIdsTest`, `SearchPagesTest` | | Stricter |

The rest gained assertions, or followed a move of code. The checker's new rule has met only its unit test, and no cluster. Of `random-histories`, only the short runs were completed, and they have no restore.

## Changed between `47aac347` and `26e3fa91`

| test | verdict |
|-|-|
| `chain-beyond-the-heap` | The old one showed a known limit. The new one allows refusals that name the heap, of up to half, and requires all others to be obeyed. The control allows none |
| `two-full-chains`, `merge-with-quarantined-is-held` | The same assertions. A revocation now leads there, since the plain request is refused |
| `staged-epoch-stops-queries` | Code was moved |
| `RestorePlanTest` | It now requires a refusal for a time beyond missing cuts, since a replay needs each mention's epoch. As exact |
| `RestoredAccessTest` | It showed a known limit, and allows 100 bytes for 20,000. It no longer goes through the abort; `aborted-restore-leaves-its-trail` does |
| `AdmitMentionsStageTest`, `BackupUpgradeTest`, `ClusterStorageTest` | Additions, and a count that other tests share |

## Changed since `22baf44c`

The last commit reviewed is `c0f0c932`.

| test | was the old one wrong? | verdict |
|-|-|-|
| `backup-of-each-release`, `releases.py` | Yes: an upgrade lets a retired id follow its mentions | **Still wrong.** It excepted only the id of its revoked merge, and failed in 2 of 9 histories. In the one examined, the search had moved a retired id's only mention, and the upgrade rightly followed. Now the old service's epochs say where every retired id has to lead. That is stricter, and holds with that seed, 5 |
| `earlier-backup-forgets-its-tuning` | Yes: the manual says to export with the version that runs | The same assertions. It holds |
| `salvage-moves-an-unlisted-mention` | Yes: the list has a new kind of line | As strict: `moved` counts only with the right id, and `SalvageTest` forbids a needless one. It may no longer fail now and then |
| `leave_free` | Yes: it emptied the disk for a moment | It leaves the same room. `new-distributor-and-full-nodes` still fails with `26e3fa91`, by 12 shards, and holds today. It also held once with `14073e33`, so only `DistributorTermTest` guards a term's first placement |
| `EpochResolverTest`, a refit's trial | Yes: it demanded a refit of every population | **Looser.** A trial that misses one in five passed 90% of the runs, for 80%. Now two fixed populations must call for a refit too. Their regrets are 0.109 and 0.073 in each run, where 0.03 is enough |
| `BackupSalvageTest.loseShard` | Yes: it could spare the newest epoch | Stricter |
| `random-histories`, the sides | Yes: an absent mention now keeps its side | As exact. As of `96110caf`, it held for 80 steps on seeds 3 and 4, with three restores. With the last rule it held for 50 steps, without a restore |
| The checker's `inheritance.py` | Yes, likewise | As exact, except that a mention which leaves may keep or lose its side where the decisions are not known. Nothing tested its new rules. Six unit tests do now, of which four fail with an earlier form of the checker. It has met no cluster in this review |
| `DecisionAdmissionTest`, a chain at the heap | Yes: it took an estimate for a bound | The row may be 4% over the limit, and only 7% under it, for 25%. Left. It passed four runs |
| `RetiredIdsTest` | Yes: only a `different` keeps a side now | The same assertions |
| `RuleVersionTest` | | Its checksum changed while the model's format stayed 36, which no release has had |
| `SearchableNamesTest`, `SearchNameTest`, `MainJobTest`, `ClusterStorageTest` | A term or a format changed | As exact |

The rest gained assertions, or followed a move of code.

Each of the 13 cases that `cases/ci.txt` expects to fail did so with its figure, and the controls held for the two on Kafka and for the early clone. Of the two that may fail, `mentions-exhaust-the-workers` held, and `cold-start-under-overload` was not run.
`kafka-outgrows-its-notes-of-strangers` took any exit with 1 for its bug. It now requires the message on conflicts.
