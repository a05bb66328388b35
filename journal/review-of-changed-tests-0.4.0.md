# A review of the tests that were changed for 0.4.0

A reader who wrote none of the changes read the diff of every test, case, checker rule and promise that was changed or deleted since `79566d7e`. The questions were those of [the earlier review](review-of-changed-tests.md): did the old test demand what is now ruled out, and is the new one as strict?

No limit, timeout or seed was loosened. Nine tests had lost more than the new behaviour needs.

## Made strict again

| test | what it had lost | now |
|-|-|-|
| `surviving-id-keeps-its-side` | Its subject. All its merges were of equals, so no id survived one any more | 14 further pairs with a larger A go through the purge, the split, the restore and all seven endings |
| `EpochBuilderTest.anIdGoesToItsLargestPartThough…` | With the expectation inverted, no entity that is too large to move was renamed | Back beside the inverted one, with a renaming that names no other party |
| `QueryIndexTest` | It skipped each id that had ever named a revised mention | Every id has to lead to half of each of its snapshots. Only the revised mentions are excused |
| `IdHistoryTest` | Erasures in its random history, and the entity of 6,000 that is followed to its last mention | Both are back. An id with erased mentions is judged by bounds, and its feed and watchlist exactly. A planted bug that reads only the last snapshot fails all 8 seeds; `QueryIndexTest` did not notice it in one run |
| `AnalystEndpointsTest.checkRedirects` | It compared the service only with its own feed | It also counts the mentions of each snapshot |
| `twin-named-thomas-is-a-match` | Three rows of `initial-beside-an-umlaut-is-no-match` had been dropped, and nothing demanded that a row with a typo is found | Those rows are here. Each has to have the stored person as its best candidate |
| `same-table-conflicts-after-an-upgrade` | The second run could end with any exit code | It has to be 0 |
| `random-histories` | A line of the stream `erasures` could hold anything beside the id | Only the id, a fingerprint and a revision |
| The checker's ids after a salvage | Any entry of the feed excused a retired id that was in use again | Only `restored` does. No salvage was run with this |

P37 promised that every undone merge gives both ids back, which several cases contradict. It now names the exception.

## Rightly changed, and as strict

| tests | why the old ones were wrong |
|-|-|
| `large-correction-takes-the-id`, `correction-to-a-known-party-takes-the-id`, `decided-corrections-take-the-id`, and two in `EpochBuilderTest` | They demanded that an id follows mentions which were corrected to another party. The histories and sizes are the same, and the answer is still exact |
| `tied-mention-loses-its-side`, `pair-removals-lose-their-side`, the last step of `surviving-id-keeps-its-side`, the two cases on merges of 0.2.0 | The id had been shown for two majorities. They demand a 300 with exactly both. The first two had only forbidden the stranger |
| The other cases on revoked merges, and on their upgrade | They accept a 300 only for an id that was shown for mostly others, and the oracle judges the ids besides |
| The oracle, for `Sides` and `inheritance.py` | Those copied the old rule. The oracle demands half of every snapshot, which implies the promise, and it flags a needless 300, 404 or new id |
| `plain-corrections-are-held-back`, `late-revision-is-a-conflict`, `PartyComparisonTest`, `AdmitMentionsStageTest` | Their bare rows cannot be told from strangers. Each bare form is now tested as a stranger |
| `gwen-…` and `max-…` (deleted) | They demanded an automatic match for a row that a twin could have. `twin-passes-for-a-nickname` has all six names, and demands the best candidate |
| `late-tries`, `late-decision-without-ticket`, the watchlists' tests | Stricter |
| `answer-made-again-is-overlooked` | It skips a merge whose mention the feed has moved. On 0.3.0 with seed 2, that had happened in all three merges that were accepted, and in none of the six that were refused as answered |
| Four known issues that became limits: the old model's weights, the old erasure, the interrupted publish, the same table | They demanded what no stored data can give. Each now asserts the refusal or the report |
| `AttributeTermsTest`, `SearchByValueTest` | A date of a feed whose order is not yet known is now found by both readings |
| The checker's `figures_never_change` | An old epoch is exported in the running version's format. Only `export_format` may differ, and only across an upgrade |
| The checksums of `RuleVersionTest` and `SearchNameTest`, and the digests | They follow the model, whose formats were raised |
| Channels, table sets, new arguments, the protocol's numbers, `ArchitectureTest` | The assertions are the same, or stricter |

## Still weaker

| test | what is no longer checked | why it stays |
|-|-|-|
| `InvariantChecker.follow`, in `DecisionsTest`, `EpochResolverTest` and `IdleSearchTest` | Where a retired id leads. They check only that it is reserved | The in-memory resolver writes no targets any more. `QueryIndexTest` and `random-histories` judge them behind the real search |
| The oracle | A revised mention may count for either party, unless no initial and no value is left. After an epoch that was not read, a needless 300 passes. Over 64 mentions, a 300 passes up to five eighths | It knows no parties, and the last is the documented margin |
| `random-histories` | The number of mentions in a `redirected` entry. A late decision may also get a 404. The three `short-history` seeds take another course | The number came from the old rule. A 404 stores nothing, and the history still demands that the decision stays revoked |
| The cases' clients, and `AnalystEndpointsTest`, which repeat a 409 with its ticket | That a first decision needs no ticket | Live clients have to repeat. The checker's `only_a_possible_late_try_needs_a_ticket` judges it, and the cases on late tries call plainly |
| `releases.py`, `UpgradeTest`, `BackupUpgradeTest` | `former_ids` line by line, and in `releases.py` also `redirects` | They are converted. `releases.py` judges each retired id by its answer instead |
| The checker | Ids and their feed before an upgrade. A salvage after a drain without `--nodes-are-gone` | The old version has the old rule. docs/backup.md asks for drained nodes too |
| The checker's `ids_answer_as_the_feed_says` | A 404 without an entry in the feed, for an id that the earlier version retired | The upgrade lists nothing for such ids (P302). Each of the id's mentions has to have been sent under a second name |
| `twin-named-thomas-is-a-match`, `initial-beside-an-umlaut-is-no-match` | An automatic match beside a typo in the family name | The product gives that up, since it cannot tell which word is the family name. **This goes further than the twins' bug needs** where the order of the words is plain |
| `too-large-merge-overrules-a-same` | Its merge binds 2 mentions, and no longer 1,500 | The large one is now refused. Nobody has shown that the new form fails without the old fix |
| `SalvageTest.aRetiredIdWhoseRedirect…` | If the mention's shard is the lost one, it expects no entity | The old test expected that always |
| `QueryEndpointsTest` | A token for reconciliation's manifest and for `OPTIONS` | The reconciliation API demands both without one |
| `test_the_advice_for_a_lost_node…` (new) | That the added node is "up" before the advised command. It was, in one run of two | The advice does not say to wait for that. The write, the drain and full replication are still demanded |
| P48 | A plain request that gets a 409 does not hold | A late try has the same bytes. P187 gains what this loses |
| P252 | Older backups outlast an automatic purge | Otherwise one erasure ends all kept backups. A requested purge and the deadline hold as before |
| P262 | Over 1,000 revisions now make a 409 too | A side effect of telling watchlists of revisions. It refuses, and loses nothing |

## Changes after the review

Two rules of the checker now allow a right answer across an upgrade: another `export_format` for an old epoch, and a 404 for a retired id whose streamed mentions were all renamed. Somebody who wrote neither read both. Each applies only across an upgrade, and to nothing else in the answer.
`emptied-filing-keeps-its-parties` and `salvage-gives-up-a-late-merge` gained assertions with their fixes, and had no second reader.

## The changes since `29847a040`

A reader who wrote none of them read the diff of every existing test, case, oracle and checker rule. No timeout or limit of time was loosened. One fault test has another timing, and one test of the name index has other data.

### Made strict again

| test | what it had lost | now |
|-|-|-|
| The id oracle | Its new allowance for a 300 held after any merge among an id's mentions, once one of them had gone. The manual allows it only after a merge of that mention's neighbours | The merge has to take in a neighbour, or a mention that the id has named only since. A new test of the oracle fails without that |
| `old-gap-hides-a-party` | Its input. It now has the folder of the real earlier version, and tests the upgrade and the restore, which is better. But the old input, two plain mentions, still gives a party a second id, and no test had it | That input is back as `plain-gap-hides-a-party`, which is expected to fail. The README names it |
| `random-histories` | It allowed a 400 for any key that no live mention has. That included well-known keys, and `dob` where mentions have `birth_date` | Only for its one key that is not well known |
| `SubEntityExpanderTest.aLargeEntityThatIsRight…` | The bound on what the day marks, and that the next ordinary epoch marks nothing | Both are back. The bound covers the marked and the queued mentions together |
| The checker's last snapshot | Its text was unchanged, but a settled snapshot could now leave a queue that never runs | The queue has to be empty |

### Weaker, because the promise has changed

| test | what is no longer checked | where the product says so |
|-|-|-|
| Every test that waits for `settled` | That the search has no work left. **`settled` means less than in 0.3.0.** That left a few probes to the next epoch with mentions, and with the idle search off no answer changed after it. Now a settled snapshot may have a false merge that its own mentions disprove, and an epoch follows by itself. From 64 shards on, that holds for every expansion. So a day's time to `settled` leaves out work that it used to include | The changelog, docs/api.md, the limits, P161. The last two, the glossary and the OpenAPI file were mended by this review |
| Tests that call `BatchJob.resolve`, and `SubEntityExpanderTest` | That the day's own epoch parts a large false merge. They judge the state after the queue has run | The same. `resolve` itself still ends with an empty queue |
| The id oracle | A needless 300 or new id, if the heir has its half only by gone mentions, and their neighbours have merged and parted. A wrong 200, a wrong 404 and the candidates are judged as before. How many more ids answer 300 was not measured | docs/inference.md, and now the limits |
| `ResidentFaultsTest.aWorkerThatWakes…` | That a worker which wakes in the stage after it was dropped frees its memory at once. One more stage runs first. This is a change of a fault test's timing, but such a worker now has to keep its rows, and a new test demands that it returns | P331 |
| `EntitySearchTest.aLargeClusterSpreads…` | That names which begin with the same four letters are spread over a word's parts. Its old names would fail. This is a loss, taken for fewer probes | docs/storage-format.md, and now the limits |
| `PartyComparisonTest`, `late-revision-is-a-conflict`, `EpochBuilderTest.anIdGoesTo…` | That a town vouches for a renaming. They have a trade in its place, and the town is tested as a stranger | The changelog |
| `early-disk-clone-takes-over-the-backup` | That its restore needs no option. `branch-serves-an-erased-mention` tests the refusal | The changelog |
| `test_kafka.py` | That a tombstone with a key is a bad record. `kafka-tombstone-withdraws` has both kinds | The changelog, P274 |
| The tests whose users gained `export` | That `read` alone can download. Stored users are tested to gain the right | The changelog |
| `test_release.py` | That one archive runs on Spark. It demands the refusal without the second, and the same result with it. Each name that the Dockerfile copies still has to exist | The changelog |

### As strict, or stricter

| tests | |
|-|-|
| `late-evidence` | Unchanged. Its entities have 40 mentions, so below 64 shards **it does not reach the queue.** Only tests in one process do |
| `RegisterSimulationTest`, `ResidentSimulationTest`, `ReplicaScenariosTest` | The old runs have their seeds and assertions. The simulated workers now have the real ones' `CheckedTransport`, and the replicas' tests take the shorter timeout |
| The checker's workload and `withdrawals-under-faults` | More clients, and an earlier due epoch for a request that waits. A seed may draw other faults after the two new clients |
| The checker's inspectors | They also judge `export` and expiry, but no expiry once the clocks are apart |
| `short-history`, `-2`, `-3` | They run without sources, and so draw what they drew. Other seeds of `random-histories` take another course |
| `CutDebouncerTest.aBurstThatBegan…` | Its first cut has 300 mentions, since up to 100 no longer wait |
| `filing-changes-without-a-revision`, `unknown-key-gives-an-exact-zero`, `latin-word-hides-a-cyrillic-name`, `emptied-filing-keeps-its-parties`, `bare-names-replace-each-other` | More inputs or assertions |
| The digests, and `RuleVersionTest` | They follow intended changes, so they show nothing about those |
| All others | Names, signatures and further rows only |

`bench/day-under-faults` has larger days, and strikes later. Its figures cannot be compared with earlier ones.

## The changes since `01b1a1ec8`

A reader who wrote none of them read the diff of every existing test, case, checker rule and promise up to `adfcdbec1`, and one earlier reversal. No timeout or limit of time was loosened.

### Made strict again

| test | what it had lost | now |
|-|-|-|
| `ShortEpochsTest.aSteadyFeed…` | The shape of all epochs after the sixth. They could all have been full ones | A full epoch comes exactly after three short ones that did not settle |
| `MentionAttacherTest.smallEpochsShare…` | An epoch now takes a probe for eight mentions, and the new bound allowed half of that, or any number more | Bounded on both sides |

### The oracle was wrong

`random-histories` (`NODES=3 STEPS=20 SEED=41 SPLITS=1 BASE=0`) once rejected a merge of entities that was `held` and `in_force` with `bound` 0. That is how a merge is listed while all its mentions are withdrawn: nothing stands against it, and it binds them when they return. The oracle demanded exactly one entity in a passing epoch, and skipped such a decision in a settled one.

It now allows none, and demands two things more. A standing decision on entities has a mention in the snapshot or one that was ever withdrawn, and a settled snapshot's listing of it is judged like any other.
`merge-of-withdrawn-entities-stands` shows the state on every run, also after a restore. Seed 41 held in one run since, which proves little, as timing cuts its epochs. The manual now says how such a merge is listed.

### Weaker, because the promise has changed

| test | what is no longer checked | where the product says so |
|-|-|-|
| P90, P129, P227 | **That epochs go on with any two nodes down,** and that every file has three copies. On dense disks the derived ones have two. Most fault tests run on roomy disks, and so with three | The changelog, the limits and docs/deploy.md. This review added the README, the API's promises, the pages on faults and upgrading, P129 and P227 |
| `ReplicaSimulation`, in its new runs | That a derived file keeps a third copy during faults while the plan asks for three. It has to have it in the end. The old runs have only files of the record, and their seeds and bounds | |
| `FolderFormatTest` | That an upgrade is refused with half of the stored bytes free. It needs a quarter | docs/upgrading.md |
| `ShardTest.shardsThatFillAlike…` (deleted) | That shards merge in different small epochs. `SmallEpochMergesTest` demands the opposite. Nothing bounds how long such an epoch takes | docs/storage-format.md |

### As strict, or stricter

| tests | |
|-|-|
| `answer-made-again-is-overlooked`, `link-made-again-outruns-the-limit` | **Their workload and timing changed:** two feeds are twice as large, and they wait for cuts where they slept. A set-up that sees that it missed its moment begins again, up to five times, and a verdict never does. With the old bug planted, both fail: 6 merges were accepted, and a chain reached 10,202 decisions |
| `BlockingStageTest.oneCommonKey…`, reversed in `c04e54d2e` | The old form demanded the saving that broke `chain-is-taken-for-a-role`. The new one is as exact, and that case holds |
| Five cases that lose a blob | They skip one that was collected meanwhile, and are not judged if all were |
| `random-histories` | It judges links, dates and stored watchlists too. A new action gives every seed another course, the `short-history` cases included. None of those is named as the test of a fix |
| `IdleSearchSchedulerTest` | Its clock stands still, so a slice cannot yield by running out of time. A new test moves the clock |
| `LinkReaderTest`, `UnsupportedFiltersTest`, `InputOptionsTest`, `RegisterFormatsTest` | Sampling is asked for, with the old bounds. A closed range is accepted, and four bad ones are refused. Relations are demanded |
| `SearchNameTest`'s hash, the digests and the counts | They follow intended changes. The directory's format was raised, and no count has risen |
| All others | Names, signatures and further assertions only. The checker's planted patches still apply |

## The changes since `2cb2c6cc0`

A reader who wrote none of them read the diff of every existing test, case, checker rule and promise, and of the manual.

### Made strict again

| test | what it had lost | now |
|-|-|-|
| The checker's planted bug `forward` | **Its subject.** Gateways now read the epoch by another method than the one that it broke. Its patch still applied, because `patch` overlooks a line that differs | It breaks the method that they use, and a run on five nodes reported 320 violations of that promise. `test_planted.py` allows no fuzz. `bench/quarantine/bugs.patch` had drifted likewise, and compiles again |
| `_ended_by_upgrade` | It demands far more evidence than before. But it took the entry that was listed last for the newest | Another reader found that, and added a test |

The checker also found a deadlock of the distributor, which the simulation cannot show on its one thread. `NodeSpeedsTest.theRunnersAreLookedUpWithoutTheLock` fails without the fix.

### Weaker, with a reason

| test | what is no longer checked | verdict |
|-|-|-|
| `placeholder-across-a-restore` | That 960 companies are at least 948 entities. The two worst of ten identifiers now only have to match a twin's total | The old bound failed without any restore. With the old bug planted, the new case fails for a restore (54 merges against the twin's 16) and for a purge (25). **A placeholder that the sample misses is now a line in docs/model.md, and no test fails for it** |
| `promises-of-serve`, P31 | That a heap which is too small fills the quarantine, and that more memory releases it | The old input is now refused. `QuarantineTest` and `mentions-exhaust-the-workers` fill it by planted bugs. No test adds memory |
| `random-histories` | That a command succeeds with its default patience when the service is killed before its first answer. **This changes a fault test's timing** | The test was wrong: the manual gives such a URL 10 s. The 300 s are no more than those commands' own default once a URL has answered, and the exit codes are judged as before |
| `NodeSpeedsTest.aHeavyShard…` | That one long task with little CPU is not held against its node | A new test demands the opposite, on purpose. The heavy shard has its old bounds |
| `ReadDispatcherTest` | Two tests of reading on the caller's thread | That code is gone. The other four are as strict |
| `bods-update-forgets-owners` | That a file of only new statements loads and keeps the owners. It has to be refused, and to change nothing | **A refusal in place of the feature.** No answer is wrong any more, and five kinds of update are tried in place of one |
| `coref bench` | A gateway that takes no connection no longer fails each query that is its turn | bench/README.md says so. Errors of runs that lost a machine cannot be compared with earlier ones |

### As strict, or stricter

| tests | |
|-|-|
| P303 | It has lost its exception |
| `linked.py`, `labelled.py` | They demand the new answers exactly: a flag for an erased owner, and null for a score without pairs |
| `PartyNumberingTest.anUpgradeNotes…` | It clears the notes that admission now writes, or it would pass without the upgrade |
| `ModelRelayTest`, `MailCostsTest` | The number of rows follows the new grid, and is as exact |
| `RegisterSimulationTest` | The old runs have their seeds, and draw what they drew |
| The checker's `links-and-lists-under-faults` | It has a further subject, so a seed may take another course |
| The cases of `upgrades` | They build their earlier release, and judge what they did |
| The digests and the counts | They follow an intended change. A day allocates 0.5% more |
| All others | Names, signatures, rights and further assertions only |

### Limits that stand in place of a fix

Neither costs a right answer, and neither has a test that fails: a day that waits for a restart of all nodes takes three times as long, and a starved node keeps its shards if one has no other sound holder.
The changelog now also admits that the upgrade can lead a retired id to another part of its mentions.

### Seen once, and not explained

In the run with the planted bug, all nodes were killed three seconds after one had begun to join as a new voter. At its next start that voter missed a file `snapshot.200001455` while it loaded its tree. It set its files aside, copied the leader's, and was a voter six seconds later.
That is the intended recovery, but the checker counts it as a violation if no file was damaged. The planted bug does not touch a voter, and the voters' code had not changed. The files were not kept, so we do not know why one was missing.
