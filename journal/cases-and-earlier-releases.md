# The cases outside `./test`, and the earlier releases

[The last run of the cases](checks-of-0.2.0.md#the-cases-outside-test-on-the-replica-store) had left out 88, without naming them, and the two oldest formats had never met the replica store.

## The cases

Of 312, 153 ran once, on seed 1, each in a network of its own, and **151 held.** [This table](cases-and-earlier-releases.tsv) has each with its commit. Three or four shared four cores, and all but the large ones had only the quick compiler.
Those on clusters and on loss came first: 50 of the 103 that can start a cluster ran, and 120 of the 124 in `backups`, `disks`, `erasure`, `restores`, `salvage`, `upgrades` and `voters`.
None of `clusters`, `promises`, `refits` or `security` was reached, and few of the other themes.

| case | what happened |
| --- | --- |
| `chain-outgrows-heap` | **Failed** again: no epoch in 45 s. A copy that also measured held with the default compiler: 30 s, and 17 s of CPU. So the epochs go on, and the limit needs most of a core. The case is unchanged |
| `old-segment-without-a-footer` | **Not judged.** The case was wrong: the largest file was one that the upgrade had replaced. It now damages every segment with mentions, and holds. A first form of that did not end, since it agreed to one salvage only, and `serve` finds damaged files a few at a time. It now uses `coref salvage`, which repeats |
| `rotten-large-row`, run apart | A regression of the product, [mended](merges-between-days.md#days-without-a-pause). The unchanged case holds |
| `slice-replaces-a-table`, run apart | **Fails** [by design](bugs/backups/slice-replaces-a-backup.md). It is now a stated limit, and `ci.txt` expects it |
| `queries-while-the-leader-drains`, new | The checker saw 503s for 2.5 s in such a drain. That is **not mended.** The case held in its one run, so it has yet to show the limit itself |

## The fault tests that had become less strict

| test | replacement | second reading |
| --- | --- | --- |
| `BlobFaultsTest`, both reports | The first list must be exact again, which took [a fix](bugs/salvage/first-list-lacks-a-lost-file.md). Its very first form then failed with an empty list: it waited for any suspicion, and other tests' blobs give that at once | As strict |
| A segment that is lost before its third disk | `SegmentFaultsTest`, on real nodes. It waits out the 5 s in which the distributor assumes that no disk is replaced | As strict. No test checks that assumption |
| The two tests of zones | `SegmentFaultsTest` has both with segments | Stricter: the bytes must be right, and the fourth copy must go |
| `ShardTest`, the depth | [33 layers, from the rule](merges-between-days.md#what-it-costs-a-steady-feed) | Stricter than 36, and still looser than the first 24 |

## Data of the earlier releases

`serve-of-each-release` and `cluster-of-each-release` build `f378582`, `3a1c9726` and `66293c16`, and give each 12,000 mentions with decisions, revisions and about 3,100 entity ids. The upgrade is killed, in a cluster twice. The old export is also restored.

At `4986b9d8` all 107 and 113 checks held. No change of the product was needed. The first run of each had failed four checks by the cases' own fault: they compared bytes, where a decision has gained its `ticket`, and a restored audit entry its `imported`.
An export of `f378582` has no retired ids, so only its data folder keeps those.

## The guides of `66293c16`

These ran against `1963bf10`, on `serve`.

- Every command and option of that release still exists, and so does every route, parameter and field of its OpenAPI file.
- 27 lines of commands from its guides, with smaller sizes, all exited with 0. Those for nodes on other hosts, with certificates, or with an outside Spark were not run.
- Its own acceptance tests of the commands, tables, users, monitoring, reconciliation and its Python client: 63 passed, and 8 failed. Six of those meet an upgrade step of the changelog: ids that are times, tables that an older release sent, and `purge --wait` on an older service.
  One expects the refusal of a file that is now taken, and one has a mock server that does not know `?hold=true`. Two more lacked their OpenID provider in our set-up.

## Two findings of the checker

- **`cluster restart` ended at one slow answer,** since the question whether a node could start again was the only call that was never repeated. `RollingRestartTest` now loses answers to it too.
- **A revoked decision on an entity named an erased id in `apart`.** Without bindings it hears of no erasure. It now lists no mentions. Keeping its bindings for that alone would cost a row for each mention, for good.
