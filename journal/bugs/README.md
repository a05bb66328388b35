# Bugs

One file for each bug that was mended after [the review of `3a1c9726`](review-of-3a1c9726.md): how it showed, its cause, the fix, its test, and what it cost.
The folders have the themes of [the cases](../../tests/cases/README.md). The bugs that remain are the README's [known issues](../../README.md#known-issues).

## Accuracy

- [Thousands of one company's filings in one epoch stayed apart](accuracy/busy-company.md)
- [In a vast corpus a placeholder identifier merged strangers](accuracy/common-values-at-size.md)
- [Large entities never merged, and stopped growing](accuracy/large-entities-merge.md)
- [A day did not part a false merge](accuracy/late-evidence.md)
- [A list of identifiers contradicted its own items](accuracy/list-of-identifiers.md)
- [Rows of over 8 KB got a model that was fitted to nothing](accuracy/long-rows.md)
- [A company with many trading names fell into entities of 63](accuracy/many-trading-names.md)
- [A merge in steps left a false merge behind, and large entities kept the epochs going](accuracy/merge-in-steps.md)
- ["-" was the rarest of names](accuracy/nameless.md)
- [New columns merged people with different names](accuracy/new-columns.md)
- [Two companies that share only an identifier are merged](accuracy/one-number-across-sources.md)
- [Two registers in one source share their numbers](accuracy/two-registers-share-their-numbers.md)
- ["X c/o Y" joins two people](accuracy/care-of-joins-two-people.md)
- [A person without an identifier stopped growing](accuracy/person-stops-growing.md)
- [A placeholder at the head of a list hid the birth date after it](accuracy/placeholder-hides-a-date.md)
- [A placeholder in lists of dates made its whole year count as none](accuracy/placeholder-spoils-its-year.md)
- [A prolific entity lost its name](accuracy/prolific-loses-its-name.md)
- [A person who files often fell apart](accuracy/prolific-person.md)
- [Taking a mention from an entity could leave a wrong score](accuracy/rare-values-keep-a-link.md)
- [One value from two sources counted as two](accuracy/renamed-across-sources.md)
- [Bad mentions spoiled an identifier for good](accuracy/spoiled-identifier.md)
- [A company's score went wrong when its stem turned common](accuracy/stem-turns-common.md)
- [Filings that each named another branch left their company](accuracy/thousands-of-branches.md)
- [A renamed person's identifier passed for a placeholder](accuracy/renamed-person-spoils-an-identifier.md)
- [An address that the fit had not seen stayed rare](accuracy/agents-address-stays-rare.md)
- [Thousands of namesakes became one entity by their common values](accuracy/common-name-collapses.md)
- [A compound name counted twice](accuracy/compound-name-counts-twice.md)
- [Mentions that were all corrected to the same values stayed apart](accuracy/mass-correction-stays-apart.md)
- [A new register was joined to an old one by equal numbers](accuracy/new-register-joins-by-its-numbers.md)
- [Late evidence did not part a party that had several sub-entities](accuracy/party-in-several-sub-entities.md)
- [A placeholder identifier was missed, by chance or under a common name](accuracy/placeholder-identifier-is-missed.md)
- [A settled snapshot held a false merge that its mentions disprove](accuracy/settled-with-a-false-merge.md)
- [Standard wording, or an agent's address in a text, joined namesakes](accuracy/shared-wording-joins-namesakes.md)
- [A name with two commas joined unrelated companies](accuracy/two-commas-join-companies.md)
- [An employer that the fit had not seen joined namesakes](accuracy/new-employer-joins-namesakes.md)
- [A prolific director was taken for a crowd](accuracy/prolific-namesake-falls-apart.md)
- [The short labels of a form joined namesakes](accuracy/short-labels-join-namesakes.md)
- [Wording that was used of one name alone joined its bearers](accuracy/wording-under-one-name.md)

## Backups

- [`verify` passed an export whose trail was cut short](backups/damaged-audit-file.md)
- [One decision could make every export fail](backups/decision-stops-backups.md)
- [A timed export of a new, empty service replaced the only backup](backups/empty-service-replaces-backup.md)
- [An export never ended while searches were logged](backups/export-chases-the-trail.md)
- [`export` deleted a user's own files](backups/export-deletes-files.md)
- [Two overlapping exports destroyed the backup](backups/exports-at-once.md)
- [A stopped export left no export, and none was synced](backups/interrupted-export.md)
- [A proxy's page in JSON passed for the end of the audit trail](backups/json-page-cuts-the-trail.md)
- [An export replaced the last copy of lost audit entries](backups/lost-trail-replaces-its-backup.md)
- [An export without the audit trail replaced a backup that had it](backups/no-audit-replaces-a-backup.md)
- [A proxy's maintenance page was saved as part of a backup](backups/page-in-a-backup.md)
- [An export kept replaced revisions that were cut short](backups/right-ends-during-an-export.md)
- [An export replaced a backup by less than a backup](backups/slice-replaces-a-backup.md)
- [An export never ended over a slow link](backups/slow-downlink.md)
- [A check dropped intact files of the audit trail](backups/backup-check-drops-intact-trail.md)
- [A check passed a target whose kept times could not be restored](backups/backup-check-passes-damage.md)
- [A backup deleted another target below its own](backups/backup-deletes-a-target-within.md)
- [A backup went to a bare mount point](backups/backup-to-a-bare-mount-point.md)
- [A copy of a service replaced the original's backups](backups/copied-service-takes-over-the-backup.md)
- [An election in ZooKeeper ended a requested backup](backups/election-fails-a-backup.md)
- [A backup deleted other people's files](backups/pruning-deletes-foreign-files.md)
- [An old copy of a service damaged the backup at which it was refused](backups/refused-backup-destroys-the-target.md)
- [A disk that came back got a gap in its audit trail](backups/remounted-backup-cannot-be-restored.md)
- [A restored service replaced a later export](backups/restored-service-replaces-a-later-export.md)
- [One cut listing deleted the earlier backups](backups/s3-cut-listing-deletes-backups.md)
- [A cut listing left purged bytes in the target](backups/s3-cut-listing-keeps-erased-bytes.md)
- [The clean-up after a failure deleted the only backup](backups/s3-outage-deletes-every-backup.md)
- [A slice replaced another table](backups/slice-replaces-a-table.md)
- [Forgetting a target shortened its history](backups/forget-shortens-the-history.md)
- [A second name of a target stopped its schedule](backups/second-name-stops-a-schedule.md)
- [After a second restore, an export replaced a later one](backups/second-restore-replaces-a-later-export.md)
- [A deposed distributor could change the state of the backups](backups/deposed-distributor-changes-the-backup-state.md)
- [A clone of a quiet service's disk took its target over](backups/disk-clone-takes-over-the-backup.md)
- [`export --epoch` replaced a later export](backups/older-epoch-replaces-a-later-export.md)
- [An upgrade that was rehearsed on a copy took the target over](backups/rehearsed-upgrade-takes-over-the-backup.md)
- [After `restore --renumber`, an export replaced a later one](backups/renumbered-service-replaces-a-later-export.md)
- [A slice that S3 had stored was reported as refused](backups/s3-lost-answer-fails-a-slice.md)
- [Two mounts of one share counted as two targets](backups/second-mount-stops-a-schedule.md)
- [`hold=true` answered before its lease was stored](backups/hold-answers-before-its-lease.md)
- [A backup mount that hung stopped the epochs](backups/hung-mount-stops-the-epochs.md)
- [One node's wrong clock deleted all earlier backups](backups/one-wrong-clock-deletes-the-backups.md)
- [A slow target failed a backup that was moving](backups/slow-target-fails-a-moving-backup.md)

## Clusters

- [`cluster down` through a link stopped nothing](clusters/cluster-down-by-a-link.md)
- [A cluster failed in a folder with an accent, and wrote outside one with a comma](clusters/cluster-folder-names.md)
- [A copy of a cluster's folder ran on the original's data](clusters/copied-cluster.md)
- [Copies waited up to a quarter of an hour to move to a new zone](clusters/copies-wait-for-a-zone.md)
- [A drain waited for ever for a node that was back in service](clusters/drain-waits-for-ever.md)
- [Two drains at once left two nodes in service](clusters/drains-at-once.md)
- [A drain never ended if the node lost its files meanwhile](clusters/emptied-while-draining.md)
- [Epochs stopped for good after a fault had healed, and the status said that all was well](clusters/executor-never-removed.md)
- [From about a billion mentions, no bookie survived its start](clusters/many-ledgers-restart.md)
- [The status, or a scrape of the metrics, ended a large cluster's gateway](clusters/many-ledgers-status.md)
- [One hung supervisor stopped the epochs for good](clusters/paused-supervisor.md)
- [`cluster up` on an existing folder ignored its settings](clusters/settings-are-ignored.md)
- [A hung shard server was never given up](clusters/silent-servers.md)
- [A worker that started slowly was ended as it registered](clusters/slow-worker-is-ended.md)
- [A suspended machine kept its leases on the epoch and the tokens](clusters/suspended-machine.md)
- [A second node with another's id stored data that no drain or purge knew of](clusters/two-nodes-one-id.md)
- [A node that died during its drain vanished from the status](clusters/dead-draining-node-vanishes.md)
- [`cluster drain` and `cluster split` could wait for ever](clusters/drain-and-split-wait-for-ever.md)
- [A failed attempt's task failed the next attempt too](clusters/old-task-fails-the-next-attempt.md)
- [`cluster restart` went ahead beside a lost node](clusters/restart-beside-a-lost-node.md)
- [`cluster drain --undo` ended with a bare ConnectionLoss](clusters/drain-loses-its-connection.md)
- [A node never became ready: not reproduced](clusters/node-never-becomes-ready.md)
- [`coref cluster restart` refused while a zone was full](clusters/restart-while-a-zone-is-full.md)
- [Two tests that failed now and then](clusters/two-unsteady-tests.md)
- [A drained node that was stopped counted as down](clusters/drained-node-blocks-a-restart.md)
- [Drained nodes joined again when a purge asked for them](clusters/drained-nodes-rejoin-for-a-purge.md)
- [A large distributor gave small workers tasks that exceeded their heaps](clusters/large-distributor-exhausts-small-workers.md)
- [Neighbouring machines held all copies of a shard](clusters/neighbours-hold-all-copies.md)
- [A paused restart went on without its lock](clusters/paused-restart-goes-on-without-its-lock.md)
- [A periodic task that threw once was never run again](clusters/periodic-task-dies-in-silence.md)
- [A restart that had waited for its lock acted on an old check](clusters/waiting-restart-acts-on-an-old-check.md)
- [A wiped node inherited its drain](clusters/wiped-node-inherits-its-drain.md)
- [A gateway's first status called sound nodes silent](clusters/cold-gateway-misses-copies.md)
- [Commands took a rebuild or a fit for no work](clusters/long-work-passes-for-none.md)
- [A successor needed 26 s to go on](clusters/successor-waits-for-dead-nodes.md)
- [`drain --undo --id` did not know a drained node that had been away](clusters/undo-of-a-lost-nodes-drain.md)

## Commands

- [`--out /dev/stdout >> FILE` destroyed the file](commands/appended-output.md)
- [The Python client took an answer that broke off in its head for an empty one](commands/cut-in-the-head.md)
- [`resolve FOLDER` passed over a link that led nowhere](commands/dead-link-in-a-folder.md)
- [A proxy's maintenance page counted as an erasure or a revocation](commands/maintenance-page.md)
- [A locale that is not installed garbled names](commands/missing-locale.md)
- [`resolve --out` wrote over its input](commands/out-is-an-input.md)
- [`--out X.parquet/` without Spark wrote TSV over the file X.parquet](commands/out-with-a-slash.md)
- [A result that could not be written gave exit 0](commands/output-on-a-full-disk.md)
- [The Python client never left a node that answered 429](commands/python-stays-at-429.md)
- [The Python client never left a node whose certificate had expired](commands/python-stays-at-a-bad-certificate.md)
- [Repeating a failed `ingest` of a frame left rows out](commands/repeated-call-skips-rows.md)
- [Too high a revision passed the check of `ingest`](commands/revision-passes-the-check.md)
- [Slips of the commands](commands/slips-of-commands.md)
- [Smaller slips of the commands](commands/small-slips-of-the-commands.md)
- [`evaluate` took Müller and Möller for one entity](commands/truth-in-another-encoding.md)
- [With two silent nodes, a command gave up before it had tried the others](commands/two-silent-urls.md)
- [An erasure hid a new conflict](commands/erasure-hides-a-new-conflict.md)
- [A long watchlist missed an erasure](commands/long-watchlist-misses-an-erasure.md)
- [Python refused changes that the service had](commands/python-changes-to-an-old-epoch.md)
- [Python merged an entity as it was before the caller saw it](commands/python-merge-of-two-epochs.md)
- [A colon in a filing's id hid a conflict](commands/colon-in-a-filing-hides-a-conflict.md)
- [An old conflict failed every correction of its row](commands/old-conflict-fails-a-correction.md)
- [`resolve` wrote TSV under the name of another format](commands/result-is-not-what-its-name-says.md)
- [A retry hid that a mention had displaced another](commands/retry-hides-a-displaced-mention.md)
- [`--shared-docs` had no effect on lines that were sent again](commands/shared-docs-sent-again-is-dropped.md)
- [`ingest --wait` and `restore` waited for ever for an epoch that had stalled](commands/wait-outlasts-a-stall.md)
- [Python stored relations from Parquet as text](commands/python-flattens-relations-from-parquet.md)
- [Commands and an alert called a running epoch failing](commands/retried-epoch-counts-as-failing.md)
- [A retried change of a watchlist undoes a later one](commands/retried-watchlist-change-undoes-a-later-one.md)
- [Beside a feed, `--wait` went on for many epochs after its own](commands/wait-outlasts-its-epoch-beside-a-feed.md)

## Connectors

- [Rejects went to a file that had been deleted](connectors/deleted-rejects-file-loses-records.md)
- [A topic that retention had emptied counted as read](connectors/kafka-emptied-topic-exits-0.md)
- [A feed whose offsets had expired skipped records](connectors/kafka-expired-offsets-skip-records.md)
- [`--until-end` stopped at an open transaction](connectors/kafka-open-transaction-ends-early.md)
- [A feed kept its position in a topic that was created again](connectors/kafka-recreated-topic-skips-records.md)
- [A second run of a Kafka feed waited for nothing](connectors/kafka-repeated-wait-returns-early.md)
- [A mention came back without some of its fields](connectors/python-mention-drops-flat-fields.md)
- [Python raised no Conflict for a filing](connectors/python-misses-a-conflict-of-a-filing.md)
- [Python ignored the source for a key "ID"](connectors/python-source-ignored-for-capital-id.md)
- [A cut-off answer of S3 counted as a success](connectors/s3-cut-answers.md)
- [An error in reading chose a file's format](connectors/s3-slowdown-makes-lines-a-table.md)
- [A stalled upload never ended](connectors/s3-stalled-upload-hangs.md)
- [An object that the store unpacked was cut short](connectors/s3-unzipped-object-is-cut-short.md)
- [A topic that is created again between two runs goes unnoticed](connectors/kafka-recreated-between-runs.md)
- [A repeated `--wait` on a topic forgot the conflicts](connectors/kafka-repeated-wait-misses-a-conflict.md)
- [A part read its files otherwise than one client would](connectors/part-reads-its-files-otherwise.md)
- [Parts that named their own prefixes sent only a share of them](connectors/parts-name-their-own-prefixes.md)
- [Python changed a flat mention, and could not screen a filing](connectors/python-changes-what-it-sends-back.md)
- [A token of one source could replace another feed's note](connectors/bound-token-replaces-a-note.md)
- [Neither remedy ended a topic's conflict](connectors/kafka-conflict-fails-every-wait.md)
- [A second `--wait` forgot whom a record had displaced](connectors/kafka-second-wait-forgets-the-displaced.md)
- [A part refused an option that fitted another part's file](connectors/part-refuses-an-option-of-the-folder.md)
- [A part that ended before the others began left files unsent](connectors/early-part-leaves-files-unsent.md)
- [After a restore, a feed went on behind records that the service lacked](connectors/kafka-feed-skips-what-a-restore-lacks.md)
- [A killed `--wait` hid a stranger behind a higher revision](connectors/kafka-killed-wait-hides-a-stranger.md)
- [A feed's new token hid that its topic was created again](connectors/kafka-new-token-hides-a-recreated-topic.md)
- [A second `--wait` forgot a stranger under an id that had been revised before](connectors/kafka-retry-forgets-a-stranger.md)
- [A feed went on behind records that an old copy of the disks lacked](connectors/kafka-feed-skips-what-old-disks-lack.md)
- [After a restore, `--from-oldest` hid deleted records](connectors/kafka-from-oldest-hides-unread-records.md)
- [Over 200 corrected strangers failed every `--wait`](connectors/kafka-many-strangers-fail-every-wait.md)
- [A feed's new source hid that its topic was created again](connectors/kafka-new-source-hides-a-recreated-topic.md)
- [Offsets of an earlier release were not checked after a restore](connectors/kafka-old-offsets-outlive-a-restore.md)
- [A conflict was forgotten once Kafka had deleted its records](connectors/kafka-retention-hides-a-conflict.md)
- [Yesterday's listing stood for a part that never began](connectors/yesterdays-listing-stands-for-a-part.md)
- [A part of a base left files to a part that had not listed them](connectors/base-part-trusts-an-older-listing.md)
- [A correction far from its conflict failed every `--wait`](connectors/kafka-distant-correction-fails-every-wait.md)
- [An idle run left offsets without a barrier](connectors/kafka-idle-run-leaves-offsets-unmarked.md)
- [With Kafka's newer protocol, the `--wait` after a killed one reported no conflict](connectors/kafka-new-protocol-hides-a-conflict.md)
- [Over 40,000 corrected strangers fail every `--wait`](connectors/kafka-outgrows-its-notes-of-strangers.md)
- [A member that took over a partition put an older barrier on it](connectors/kafka-standby-ages-the-barrier.md)
- [A stranger without a revision passes for an outdated one](connectors/kafka-stranger-passes-for-an-old-revision.md)
- [A part that was run again yesterday stood for today's](connectors/late-part-of-yesterday-hides-a-file.md)
- [A part of a finished base stood for files that were written again](connectors/ended-base-part-hides-a-file.md)
- [The upgrade step for Kafka could skip a partition](connectors/kafka-upgrade-step-skips-a-partition.md)
- [With `--wait`, a service that was down hid a bad address of a topic](connectors/kafka-wait-hides-a-bad-address.md)
- [A killed part stood for a local file that was written again](connectors/killed-part-hides-a-rewritten-file.md)
- [Python sent a rounded identifier within a filing](connectors/python-rounds-within-a-filing.md)
- [A part of a load under another source stood for today's](connectors/part-with-another-source-hides-files.md)
- [Python sent a rounded identifier that was in a list](connectors/python-rounds-within-a-list.md)
- [A topic's records lost to what came before them](connectors/kafka-window-outranks-later-records.md)
- [A part that died near the end was not taken over](connectors/part-killed-near-the-end-is-not-taken-over.md)

## Decisions

- [A long chain of "same" held up the epochs](decisions/chain-outgrows-heap.md)
- [Compare did not show a colleague's decision on the very pair](decisions/compare-hides-a-decision.md)
- [The page called different values equal](decisions/compare-says-equal.md)
- [The pages showed one attribute as two](decisions/compare-splits-a-key.md)
- [Revoking and deciding again were applied out of order](decisions/decided-again-under-load.md)
- [A decision that was made again was listed last](decisions/decided-again.md)
- [Strangers joined an entity that a "same" made](decisions/decided-pair-draws-strangers.md)
- [Two long chains stayed apart after their "different" was revoked](decisions/long-chains-stay-apart.md)
- [Acknowledged notes of decisions were not stored](decisions/notes-of-decisions.md)
- [Later evidence broke a decision](decisions/outweighed-decision.md)
- [An alternative's gain left out an overruled "same"](decisions/overruled-same-in-no-gain.md)
- [A decision got a 200, and was then revoked for the limit of 10,000](decisions/room-after-revoking.md)
- [A page said "Nothing was saved" of a decision that stood](decisions/saved-after-all.md)
- [A chain grew past its limit of 10,000 decisions](decisions/chain-outruns-its-limit.md)
- [A contradicted merge did not name the decision against it](decisions/contradicted-merge-names-no-cause.md)
- [A request with a slow body undid a later revocation](decisions/late-request-undoes-a-later-one.md)
- [After a restore, a decision on entities bound the wrong mentions](decisions/merge-binds-later-mentions.md)
- [A merge was broken although all decisions could be obeyed](decisions/merge-broken-for-a-bystander.md)
- [A correction undid a merge from which a stray had been removed](decisions/merge-falls-apart-beside-a-stray.md)
- [A merge stayed broken after its obstacle had left](decisions/merge-is-not-tried-again.md)
- [A merge was listed as held while one of its mentions was quarantined](decisions/merge-with-quarantined-is-held.md)
- [One merge kept every snapshot unsettled while a feed ran](decisions/merged-entity-never-settles.md)
- [A merge that was obeyed was listed as not in force](decisions/obeyed-merge-listed-as-contradicted.md)
- [An older merge gave way to a newer one](decisions/older-merge-gives-way.md)
- [The review queue did not answer the suggestion that it showed](decisions/review-answers-another-question.md)
- [After a revocation, the absorbed entity's id led to the other person](decisions/unmerged-id-names-a-stranger.md)
- [A revoked decision still counted toward the limit of its chain](decisions/revoked-decision-still-fills-a-chain.md)
- [After two overlapping merges were revoked, ids led to other people](decisions/two-revoked-merges-mislead-an-id.md)
- [After an upgrade, a revocation stopped all epochs](decisions/upgrade-with-a-contradicted-merge-stops-epochs.md)
- [Several nodes together let a chain pass its limit](decisions/chain-outruns-its-limit-at-three-nodes.md)
- [A rejected split is suggested again](decisions/rejected-split-returns.md)
- [Acknowledged decisions got their mentions quarantined](decisions/chain-beyond-the-heap.md)
- [The id of an erased side of a merge opened the other side](decisions/erased-side-of-a-merge-misleads-an-id.md)
- [A merge that was undone by removals left its id with the other person](decisions/merge-undone-by-removal-misleads-an-id.md)
- [A restore forgot whose mentions a retired id named](decisions/restore-between-revocations-misleads-an-id.md)
- [A revocation gave a live id to the other side](decisions/revoked-merges-hand-a-live-id-to-a-stranger.md)
- [A decision that was made again was overlooked while it waited](decisions/answer-made-again-is-overlooked.md)
- [Mentions that arrive between two merges take an id to the other side](decisions/later-mentions-take-an-id-to-a-stranger.md)
- [Revoking a `same` on two mentions does not give the id back](decisions/revoked-pair-hands-an-id-to-a-stranger.md)
- [An id that survived one merge and was retired by the next stays with the other side](decisions/twice-merged-id-stays-with-a-stranger.md)
- [A revocation or a revision got mentions quarantined](decisions/revocation-joins-chains-beyond-the-heap.md)
- [A revoked `same` that had moved only some mentions retired an id to the other person](decisions/partial-merge-retires-an-id-to-a-stranger.md)
- [Python could not name the suggestion that it answered](decisions/python-cannot-name-a-suggestion.md)
- [The first version of the sides of merges kept some too long, and missed others](decisions/sides-outlive-their-merge.md)
- [A merge joined two mentions that were decided to be different](decisions/merge-breaks-a-different-of-others.md)
- [A stranger was still credited with the refund of a conflict](decisions/merge-draws-a-stranger.md)
- [A busy entity hid its split from a decision](decisions/busy-entity-hides-a-split.md)
- [A decision during the load of a base bound the wrong mentions](decisions/decision-during-a-base-binds-others.md)
- [A merge bound a stranger whom the analyst never saw](decisions/merge-binds-a-passing-stranger.md)
- [Two decided groups of unlike people joined each other](decisions/merged-strangers-draw-each-other.md)
- [At the heap's limit, the wrong decision gave way if one was on entities](decisions/newest-same-breaks-an-entity-kept-whole.md)
- [An old decision on an entity that was revoked and made again bound other mentions](decisions/old-decision-made-again-binds-others.md)
- [A mention that left a merged entity and came back counted as the other person's](decisions/returned-mention-loses-its-side.md)
- [The test of a chain's limit failed once](decisions/chain-test-fails-now-and-then.md)
- [Mentions that a `same` takes along lose their side (open)](decisions/tied-mention-loses-its-side.md)
- [Any `different` lets a stray keep its side (open)](decisions/unrelated-different-keeps-a-strays-side.md)

## Disks

- [One damaged file of derived data stopped the epochs of `serve`](disks/damaged-derived-file.md)
- [A damaged entry log was never freed, and no purge ended on its node](disks/damaged-entry-log.md)
- [A bookie deleted on the word of any ZooKeeper, and of its own index](disks/deleting-on-doubt.md)
- [A copy that no reader could get counted as whole](disks/forgetful-bookie-index.md)
- [One disk that stopped answering stopped the epochs for good](disks/frozen-disk.md)
- [A distributor with a full disk kept its post for a quarter of an hour](disks/full-disk-keeps-post.md)
- [One bit in a bookie's index, and it deleted its intact segments](disks/index-deletes-segments.md)
- [A lost file put a day of sound mentions in quarantine](disks/lost-file-quarantines.md)
- [A paused gateway's late append left erased bytes](disks/paused-append.md)
- [A ledger could name one bookie twice](disks/paused-rebuild.md)
- [On a nearly full disk, lost derived tables were never made again](disks/rebuild-on-a-full-disk.md)
- [Recovery splits an epoch for lack of room, and then needs more](disks/recovery-splits-for-room.md)
- [Short revisions of long mentions needed more disk than was set aside](disks/revisions-outgrow-their-room.md)
- [A bookie was called whole, and then collected its live copies](disks/rotten-entry-log.md)
- [A flipped length in its journal kept a bookie down for good](disks/rotten-journal.md)
- [A bad bit in a large row made the epochs fail, with nothing listed as lost](disks/rotten-large-row.md)
- [`serve` took damage at the end of its log for a torn write](disks/rotten-log-end.md)
- [The loss of one small file took `serve` back in time](disks/small-files-of-serve.md)
- [`serve` could call a sound file corrupt for good](disks/sound-file-called-corrupt.md)
- [Nodes that started on each other's disks erased the cluster](disks/swapped-disks.md)
- [Two unloadable bookies of four, or one of three, never started again](disks/unloadable-bookies.md)
- [A node whose folder was gone still counted as whole](disks/emptied-store-counts-as-whole.md)
- [Nothing kept a node's files from exhausting its bookie's heap](disks/files-exhaust-the-bookie.md)
- [One nearly full node kept a drain or a rebuild from ending](disks/full-node-blocks-rebuild.md)
- [A short epoch could be published with two copies of its files](disks/short-epoch-is-not-checked.md)
- [One file that could not be deleted stopped all repair on its node](disks/undeletable-file-stops-repair.md)
- [A bookie went on writing to a deleted journal or entry log](disks/deleted-log-counts-as-whole.md)
- [All copies stayed in one zone, with no warning](disks/full-disks-leave-one-zone.md)
- [Full nodes went on serving shards whose files they could not fetch](disks/full-nodes-keep-their-shards.md)
- [Nearly full nodes kept a purge from ending](disks/full-nodes-block-a-purge.md)
- [`serve` took a deleted log for a trimmed one](disks/deleted-log-of-serve-is-not-listed.md)
- [A new distributor gave shards back to full nodes](disks/new-distributor-and-full-nodes.md)
- [A purge waited for good for a node with under 200 MiB free](disks/purge-on-a-full-node.md)
- [A bookie went on writing to an emptied journal or entry log](disks/emptied-log-counts-as-whole.md)
- [Two nodes stopped a dense cluster](disks/two-nodes-stop-dense-clusters.md)
- [A rebuild of a settled snapshot moved a mention](disks/rebuild-moves-a-mention.md)
- [Under a feed, the merges that days put off were never made](disks/feed-keeps-the-merges-out.md)
- [The third copies came back in the middle of a purge](disks/loan-ends-during-a-purge.md)
- [After an abandoned rebuild, one copy of a derived file was enough to publish](disks/one-copy-after-an-abandoned-rebuild.md)
- [A 429 blamed the speed of resolving when the disks were full](disks/refusal-blames-the-speed.md)
- [A rebuild in one copy ran out of room, and began again](disks/rebuild-runs-out-of-room.md)

## Epochs

- [The backlog could say 0 for an epoch that lacked the mentions](epochs/backlog-of-an-older-epoch.md)
- [A machine that flapped got innocent mentions quarantined](epochs/flapping-machine-quarantines.md)
- [An entity that grew by revisions stopped all epochs](epochs/grown-by-revisions.md)
- [A test of lasting ids failed on one seed in forty](epochs/ids-test-without-their-settling.md)
- [Three kills in one epoch left a merge half done](epochs/kills-end-a-merge.md)
- [Three kills in one epoch let a placeholder merge strangers](epochs/kills-hide-a-placeholder.md)
- [Many attribute keys exhausted the heap in the fit](epochs/many-keys.md)
- [Orderly stops put a sound mention into quarantine](epochs/orderly-stops-quarantine.md)
- [A repeat with its nested keys in another order was a conflict](epochs/repeat-in-another-layout.md)
- [A conflict's winner depended on the layout in which it came first](epochs/repeat-of-a-replaced-conflict.md)
- [Each new distributor began the retention again](epochs/retention-starts-again.md)
- [`settled` was said while probes were carried over, and a refit was given up without a word](epochs/settled-too-early.md)
- [The smaller part of a split kept the id](epochs/smaller-part-keeps-id.md)
- [A steady feed ran `serve` out of open files](epochs/steady-feed-open-files.md)
- [A gateway counted a trimmed stream as waiting](epochs/trimmed-stream-in-the-backlog.md)
- [A new distributor forgot that merges were owed](epochs/new-distributor-forgets-merges.md)
- [A split of the shards moved mentions](epochs/split-changes-entities.md)
- [A very common name had sound mentions quarantined](epochs/common-name-quarantines-sound-mentions.md)
- [A saved id opened a stranger after an epoch of two passes](epochs/id-opens-a-stranger-after-two-passes.md)
- [The list of lost files did not fit in ZooKeeper](epochs/loss-outgrows-its-znode.md)
- [An epoch was published without a filing that it had taken up](epochs/overflowing-filing-is-dropped.md)
- [Passes divided a filing, or let an erasure overtake it](epochs/passes-divide-a-filing.md)
- [Failures from before a rebuild ended it, under every distributor](epochs/rebuild-deposes-its-distributor.md)
- [A rebuild went on after the files had returned](epochs/rebuild-outlasts-its-reason.md)
- [A few stalls threw a rebuild away](epochs/stalls-discard-a-rebuild.md)
- [A blanked row led a saved id to a stranger](epochs/blank-row-bridges-two-parties.md)
- [A saved id opened a namesake after a correction in flat JSON](epochs/flat-namesake-takes-an-id.md)
- [An epoch waited for two lost servers, though a third node had their files](epochs/epoch-waits-for-two-lost-servers.md)
- [All nodes waited a minute for a replay on the slowest one](epochs/replay-on-a-slow-node.md)

## Erasure

- [A chain counted decisions that an erasure had deleted](erasure/chain-counts-erased-decisions.md)
- [Several large chains of "same" kept every purge from finishing](erasure/chain-stops-a-purge.md)
- [An erased entity's id could be given to a stranger](erasure/erased-id-names-a-stranger.md)
- [Erased text could stay in error messages and in temporary files](erasure/erased-text-left-over.md)
- [Entities went on showing the text of erased and corrected mentions](erasure/erased-value-shown.md)
- [A waiting mention could not be erased, and a mistyped id got no 404](erasure/erasing-a-waiting-mention.md)
- [Erasing an id with many bodies stopped all epochs](erasure/erasing-many-conflicts.md)
- [An erasure among many revisions left other decisions unchecked](erasure/erasure-among-many-revisions.md)
- [Erasing a mention with far-reaching decisions stopped all epochs](erasure/erasure-stops-epochs.md)
- [A new file's numbered rows vanished under the ids of erased ones](erasure/file-after-its-erasure.md)
- [A late decision's note could lie on the disks uncounted](erasure/note-after-its-purge.md)
- [A note on a mention that a salvage had lost could not be erased](erasure/note-on-a-lost-mention.md)
- [Once an old salvage's list was lost, no purge could succeed](erasure/purge-after-lost-list.md)
- [`purge --wait` returned while the log held an erased line that was sent again](erasure/purge-before-the-resent-epoch.md)
- [A wrong wall clock started a purge, and a purge's back-off was forgotten](erasure/purge-by-the-wall-clock.md)
- [A purge dropped the search that an epoch had carried over](erasure/purge-drops-carried-search.md)
- [No epoch was published during a purge, which also needed the disk twice](erasure/purge-holds-epochs.md)
- [A purge reported done while an aborted restore's copy stayed](erasure/purge-misses-aborted-restore.md)
- [`purge --wait` hung if anybody erased meanwhile](erasure/purge-waits-for-weeks.md)
- [An erasure that was acknowledged during a restore missed the restored epoch](erasure/restore-skips-erasure.md)
- [A namesake got an erased person's id](erasure/erased-entity-id-names-a-newcomer.md)
- [An erased value stayed in a gateway's caches](erasure/erased-value-stays-in-a-cache.md)
- [A retired id of a very large entity answered 404 while it had mentions](erasure/sample-of-a-retired-id-is-erased.md)
- [A conflict kept a hash of an erased party](erasure/conflict-keeps-a-hash.md)
- [A delta moves a relation out of an erasure (open in part)](erasure/delta-moves-a-relation.md)
- [An entity's id lets a reader test a guess at an erased name (open)](erasure/entity-id-tells-a-name.md)
- [An erased person stayed under other ids](erasure/erased-person-stays-under-other-ids.md)
- [The feed omitted the erasure of a withdrawn mention](erasure/feed-omits-a-withdrawn-mention.md)
- [A filing's id outlasted its erasure](erasure/filing-id-outlasts-its-erasure.md)
- [`erase --find` missed a name after a line break](erasure/find-misses-a-name-after-a-line-break.md)
- [The feed omitted the erasure of a returning mention](erasure/feed-omits-the-erasure-of-a-returning-mention.md)
- [A day waited for a purge](erasure/day-waits-for-a-purge.md)

## Filings

- [Ten thousand corrections of one filing held all epochs](filings/corrections-stall-the-epochs.md)
- [A withdrawal that came before its filing took another party](filings/early-withdrawal-takes-another-party.md)
- [Newcomers were taken for erased parties, and erased parties for newcomers](filings/erased-party-is-guessed.md)
- [Filings with a high number of their own held all epochs](filings/high-numbers-stall-the-epochs.md)
- [Moving a long report changed its parties' ids](filings/moved-report-changes-its-ids.md)
- [A party's id of 257 bytes stopped every export](filings/overlong-party-id.md)
- [Parties got numbers that no other command knew as a party's](filings/party-past-99999.md)
- [A piece of a corrected filing withdrew the other parties](filings/piece-withdraws-parties.md)
- [A replay gave a party a second id](filings/replay-misses-an-own-id.md)
- [A share that was taken over was read as a table](filings/taken-over-share-is-read-as-a-table.md)
- [An older line did not bring back a dropped source's parties](filings/yesterdays-filing-does-not-return.md)
- [An erased party was served under a namesake's id](filings/erased-party-passes-for-her-namesake.md)
- [An erased party returned if her correction was in the erasure's epoch](filings/erased-party-returns-within-its-epoch.md)
- [A replay numbered parties without seeing withdrawals](filings/replay-ignores-withdrawals.md)
- [Only an admin saw that a party was withheld](filings/withheld-party-is-hidden.md)

## Queries

- [Of two `--attr` with one key, the first was dropped](queries/attr-given-twice.md)
- [A search for a crowded name missed its largest entities, and a bearer of the value](queries/crowded-name-search.md)
- [The fix of `mandate-is-no-date` missed dates with a time or a zone](queries/date-with-other-digits.md)
- [Similar names were missed within the documented bounds](queries/dead-names-hide-live.md)
- [An empty body got a 500 on a cluster](queries/empty-body-at-a-cluster.md)
- [A posting list's first tail entry removed another list's](queries/first-entry-of-a-tail.md)
- ["SMITH, J. R." was not "J. R. Smith"](queries/initials-in-any-order.md)
- [`ShareClass` and `share_class` were two keys](queries/keys-without-punctuation.md)
- [A key of over 50,000 bytes made its entity unreadable](queries/long-key-hides-entity.md)
- [`attr.mandate=MD-2019-0052` found every reference of 2019](queries/mandate-is-no-date.md)
- [The fix of `names-with-other-marks` lost other pairings](queries/names-split-otherwise.md)
- [A search missed names with other apostrophes, vowel points, or a space after a Chinese surname](queries/names-with-other-marks.md)
- [A narrowed search returned an entity that lacks the value](queries/narrowing-by-a-strangers-value.md)
- [`attr.birth_date=` narrowed nothing](queries/narrowing-by-nothing.md)
- [A reconciliation query with several values for a property found nobody](queries/reconcile-several-values.md)
- [`attr.mandate=FR-2019-42` found the bearer of `UK-2019-42`](queries/reference-with-other-letters.md)
- [`search --json` rounded the numbers of unknown fields](queries/search-json-changes-numbers.md)
- [`coref search` mixed two epochs under the heading of one](queries/search-over-epochs.md)
- [A Chinese name with its surname set apart was not found by its syllables](queries/surname-set-apart.md)
- [`DATE` was an attribute, and not the filing's date](queries/capital-date-is-evidence.md)
- [A date was found under `filing_date`, and not under `filingDate` or `appointed_on`](queries/date-filter-depends-on-its-key.md)
- [An idle service refused a watchlist](queries/idle-service-refuses-a-watchlist.md)
- ["X Limited" did not find "X Ltd"](queries/limited-does-not-find-ltd.md)
- [A comma between two phone numbers or e-mail addresses hid them](queries/list-with-commas-hides-a-value.md)
- [Many long pages at once exhausted the heap](queries/long-pages-exhaust-the-heap.md)
- [A row's eight addresses hid the holder of its phone number](queries/many-addresses-hide-a-holder.md)
- [A search by birth date missed 40% of a register that writes the month first](queries/month-first-date-hides-a-person.md)
- [One request of filings ended each server to which it was sent](queries/one-request-of-filings-ends-the-server.md)
- [A search by phone found strangers, and missed the holder](queries/phone-with-a-label-finds-strangers.md)
- [A profile counted 1.5 and 15 as one value](queries/profile-folds-different-values.md)
- [`Ave NW` did not find `Ave N.W.`](queries/punctuation-hides-an-address.md)
- ["Q2 2019" was read as February](queries/quarter-is-read-as-a-month.md)
- [A person born 30 years later was an automatic match](queries/reconcile-matches-another-birth-date.md)
- [A range of changes that ended before it began replaced the page](queries/reversed-range-replaces-the-page.md)
- [A burst of lists to screen was refused whole](queries/screening-burst-answers-nobody.md)
- [Long screenings lost their connections](queries/long-screenings-lose-their-connections.md)
- [The manifest of reconciliation needed a token](queries/reconcile-manifest-needs-a-token.md)
- [The largest holder of an address came on the second page](queries/search-pages-not-by-size.md)
- [A second search by phone ran as one by name](queries/second-search-is-by-name.md)
- [Clients that read steadily were cut off](queries/steady-readers-are-cut-off.md)
- [Sixteen watchlists at once ended a server](queries/watchlists-end-the-server.md)
- [An address found another address](queries/address-finds-another-address.md)
- [A dismissed suggestion could still be merged](queries/answered-suggestion-is-merged.md)
- [Changes since a time can skip an epoch](queries/changes-since-a-time-skip-an-epoch.md)
- [A follower that chained times skipped an epoch](queries/chained-times-skip-an-epoch.md)
- [A watchlist missed a correction](queries/watchlist-misses-a-correction.md)
- [An identifier masked with dots made a match](queries/dotted-mask-is-a-match.md)
- [A legal form in front lowered a name's score](queries/legal-form-first-is-missed.md)
- [A long phone number in a list was cut](queries/long-phone-in-a-list-is-cut.md)
- [Labels without brackets hid a value](queries/other-labels-hide-the-holder.md)
- [Some prefixes hid a phone number](queries/phone-prefixes-hide-the-holder.md)
- [A profile showed one phone number as two](queries/profile-splits-one-phone.md)
- [Short dates depended on their key](queries/short-dates-depend-on-their-key.md)
- [A key such as company_name found nobody](queries/stored-key-finds-nobody.md)
- [Copies that no request was charged for ended the server](queries/uncharged-copies-end-the-server.md)
- [A comparison decided on an earlier epoch than it showed](queries/comparison-acts-on-an-earlier-epoch.md)
- [A month of birth, a mask or a placeholder made an automatic match](queries/month-of-birth-is-a-match.md)
- [More spellings of values missed their holder or found a stranger](queries/more-spellings-of-values.md)
- [OpenRefine was offered only namesakes](queries/reconcile-misses-among-namesakes.md)
- [A watchlist misses a retired id that has moved](queries/watchlist-misses-a-revoked-merge.md)
- [A quarantined mention's entity listed links](queries/quarantined-mention-has-links.md)
- [Search and screening did not know a mention's aliases](queries/alias-is-missed.md)
- [A search missed an acronym with dots](queries/dotted-acronym-is-missed.md)
- [A Chinese value found all that sound the same](queries/narrowing-finds-another-province.md)
- [A search with a word more missed a name of one word](queries/one-word-company-is-missed.md)
- [A twin with a rare name was a match](queries/twin-is-a-match.md)
- [A placeholder, or an identifier masked with digits, made a match](queries/zero-mask-is-a-match.md)
- [Screening ignored a row's aliases](queries/alias-of-a-row-is-not-screened.md)
- [Hong Kong's characters were not found by their simplified forms](queries/hong-kong-characters-are-missed.md)
- [The rule on twins refused true matches](queries/initial-beside-an-umlaut-is-no-match.md)
- [A maiden name of several words, or in mid-name, was missed](queries/maiden-name-with-a-particle-is-missed.md)
- [A range of numbers was read as one number](queries/range-of-numbers-is-another-number.md)
- [A twin was a match if the family name came first](queries/twin-with-family-name-first-is-a-match.md)
- [An address or identifier in characters did not find its Latin letters](queries/characters-miss-latin-letters.md)
- [Chongqing did not find 重慶](queries/chongqing-is-missed.md)
- [A common alias hid a near match of the row's own name](queries/common-alias-hides-a-near-match.md)
- [The last digits of a number made a match if they had a label](queries/labelled-digits-are-a-match.md)
- [A row's later alias did not find its party among namesakes](queries/later-alias-is-lost-among-namesakes.md)
- [A space beside a number hid a company](queries/letter-beside-a-number-is-missed.md)
- [Aliases under numbered keys, or between bars, were not searched](queries/numbered-alias-is-missed.md)
- [A twin was a match if the leading family name was a given name too](queries/twin-named-thomas-is-a-match.md)
- [A twin passed for an umlaut that is written out](queries/twin-passes-for-an-umlaut.md)
- [Changes since a time skipped an epoch whose time could not be recorded](queries/unrecorded-time-skips-an-epoch.md)
- [The labelled end of a code passed for a code of a series](queries/labelled-end-of-a-code-is-a-match.md)
- [A twin whose name is a nickname of the other's is a match](queries/twin-passes-for-a-nickname.md)
- [A filter that cannot work answers an exact 0](queries/narrowing-misses-a-kept-out-value.md)
- [Lookalike letters, commas and provisional numbers](queries/lookalike-letters-hide-a-name.md)
- [Lists of aliases used up the room of later names](queries/whole-alias-lists-crowd-out-names.md)
- [Short English names passed for syllables, and some syllables did not](queries/middle-name-passes-for-a-syllable.md)
- [Thousands of near namesakes hid a listed party](queries/cut-scan-clears-a-listed-party.md)
- [An entity kept a name that only one of its mentions still had](queries/entity-keeps-a-rare-name.md)
- [The party with exactly a row's name gave way to weaker names](queries/exact-name-gives-way-in-a-screening.md)
- [A fifth alias with the right birth date reconciled with a score of 0](queries/fifth-alias-reconciles-with-score-zero.md)
- [The holder of a row's identifier gave way to names with a score of 40](queries/holder-of-the-identifier-gives-way.md)
- [Initials missed a name that is filed with the surname first](queries/initials-miss-a-name-filed-surname-first.md)
- ["J" for "y" cleared a listed party](queries/j-for-y-clears-a-listed-party.md)
- [A filter's open period or operator was dropped](queries/open-period-is-sought-as-one-year.md)
- [An identifier was sought only under the row's own key](queries/passport-number-is-not-sought-as-a-passport.md)
- [A period of birth was read as its first year](queries/period-of-birth-is-read-as-its-first-year.md)
- [A screening cleared a listed party whose name was respelled and had a word less](queries/respelled-name-without-patronymic-is-cleared.md)
- [A screening lacked a party that a search finds](queries/screening-misses-what-a-search-finds.md)
- [A screening lacked the entity that the row joined once it was stored](queries/screening-omits-the-entity-that-a-row-joins.md)
- [A search missed a name whose three words each differed in one letter](queries/three-respelled-words-are-not-found.md)
- [A typo in each of two words cleared a listed party](queries/typo-in-each-word-clears-a-listed-party.md)
- [A watchlist missed the merge of an entity that was younger than its `seen`](queries/watchlist-misses-a-merge-of-a-new-entity.md)
- [A label before an identifier cleared its holder](queries/labelled-identifier-clears-a-listed-party.md)
- [An identifier under a learned or a numbered key cleared its holder](queries/learned-identifier-clears-a-listed-party.md)
- [The Polish -cki for -tsky cleared a listed party](queries/polish-cki-clears-a-listed-party.md)
- [Hungarian and Romanian spellings cleared a listed party](queries/rarer-respelling-clears-a-listed-party.md)

## Refits

- [No epoch was published during a bulk load](refits/bulk-load-holds-epochs.md)
- [A fit that outgrew the heap was repeated for ever](refits/fit-outgrows-heap.md)
- [A load that was sent twice kept a model of twice the corpus](refits/fit-to-repeats.md)
- [A purge took the place of a refit that was due](refits/purge-cancels-a-refit.md)
- [A purge fitted for ever, and empty epochs never stopped](refits/purge-fits-for-ever.md)
- [An upgrade, or the loss of the model, dropped a refit](refits/rebuild-drops-a-refit.md)
- [A refit that had begun rescoring stopped the epochs on a nearly full disk](refits/rescoring-without-room.md)
- [A source that arrived during a refit never got its own](refits/source-arrives-during-a-refit.md)
- [A source that arrived while a refit was on trial got none of its own](refits/source-arrives-during-a-trial.md)
- [A small corpus of long mentions was refitted at once, and ran out of memory](refits/wide-corpus-refitted-at-once.md)
- [Of two tunings at once, one was lost](refits/tunings-at-once-lose-one.md)
- [The test of a refit's trial failed once](refits/trial-test-fails-now-and-then.md)
- [A long fit stopped the epochs, and deposed every distributor](refits/fit-deposes-every-distributor.md)

## Restores

- [An aborted restore left its export's audit trail and restrictions](restores/abort-keeps-the-trail.md)
- [An abort missed a claim that it could not read](restores/abort-misses-the-claim.md)
- [A restore was published after its abort was confirmed](restores/aborted-restore-is-published.md)
- [`restore --above` was ignored on a second run](restores/above-is-ignored.md)
- [A reader's slice displaced an administrator's in a restore](restores/better-slice-is-skipped.md)
- [A follower of the changes was not told of a restore](restores/changes-after-a-restore.md)
- [Every attempt at a restore appended the whole audit trail again](restores/kill-doubles-the-trail.md)
- [Near epoch 2^28 a service deleted its data, and from 2^27 its backups were refused](restores/last-epochs.md)
- [A decision with very many notes stalled the epochs, and its export could not be restored](restores/long-decision-stops-a-restore.md)
- [A restore or a purge hid a placeholder](restores/placeholder-across-a-restore.md)
- [A restore revived shared tokens if the secret had changed after the export](restores/restore-after-a-new-secret.md)
- [A command that joined a restore left the shared tokens valid](restores/restore-again-keeps-shared-tokens.md)
- [A restore forgot what counted towards the next refit](restores/restore-forgets-the-counts.md)
- [A restore that could not fit was repeated for ever](restores/restore-into-a-smaller-heap.md)
- [A kill just after a restore lost the copy of its erasures](restores/restore-loses-its-orders.md)
- [A restore put replaced revisions into the system's temporary folder](restores/restore-needs-tmp.md)
- [A restore dropped the work that its snapshot had left](restores/restore-of-an-unsettled-epoch.md)
- [A restore of over 3 TB was impossible](restores/restore-of-many-chunks.md)
- [A restore stored entries of the trail twice](restores/restore-repeats-the-trail.md)
- [A restore made revoked shared tokens valid again](restores/restore-revives-shared-tokens.md)
- [Mentions that were acknowledged during a restore missed their epoch](restores/restore-skips-fresh.md)
- [A slice that was sent again could lose its audit trail](restores/slice-sent-again-loses-its-trail.md)
- [Slices of two epochs all exited 0, and restored nothing](restores/slices-of-two-epochs.md)
- [An upload over a slow link never finished](restores/slow-uplink.md)
- [The restore of an export undid an erasure from before the export](restores/export-drops-confirmed-orders.md)
- [A replay in several passes could revoke decisions](restores/replay-reads-a-decision-too-early.md)
- [A restore changed entity ids and the score](restores/restore-differs-from-its-backup.md)
- [A restore, or the loss of the model, forgot the tuning](restores/restore-forgets-a-tuning.md)
- [A restore brought back a removed user's token without a word](restores/restore-revives-erased-and-revoked.md)
- [A restore took an older backup for the newest](restores/restore-takes-an-older-backup.md)
- [A time after the newest backup passed for restored](restores/restore-to-a-time-after-the-backup.md)
- [A restore to a time dropped a decision on entities](restores/restore-to-a-time-drops-a-merge.md)
- [A restore to a time included a load that was published later](restores/restore-to-a-time-includes-a-later-load.md)
- [A restore to a time skipped the log of a missing backup](restores/restore-to-a-time-skips-a-backup.md)
- [A restore to an epoch's own time lacked that epoch](restores/restore-to-published-at-is-an-epoch-short.md)
- [A second restore could use the epoch numbers of the first](restores/second-restore-reuses-epochs.md)
- [A strictness that was set before a restore wiped the restored weights](restores/strictness-wipes-restored-weights.md)
- [A table that was sent during a restore lost to the backup's older rows](restores/table-sent-during-a-restore-loses.md)
- [A wait ended with success at a restored service](restores/wait-outlives-a-restore.md)
- [A restore to a time dropped a tuning](restores/restore-to-a-time-drops-a-tuning.md)
- [An aborted restore leaves its trail on the disk](restores/aborted-restore-leaves-its-trail.md)
- [A restore from a second target used the epochs of the first again](restores/restore-from-the-other-target-goes-back.md)
- [A restore to a time served the strangers that the service had refused](restores/restore-to-a-time-lets-strangers-win.md)
- [After an export's restore, a feed replaced a table's rows](restores/restored-export-lets-a-feed-beat-a-table.md)
- [A restored service refused its own command line](restores/restored-service-refuses-its-options.md)
- [A restore to a time after a restart served refused strangers](restores/restore-across-a-restart-lets-strangers-win.md)
- [A replayed decision on entities forgot what it had bound](restores/replayed-decision-forgets-its-extent.md)
- [A restore dropped a request for a split or a refit](restores/restore-drops-a-split-or-refit.md)
- [A restore to a time passed over a deleted stream of the held log](restores/restore-to-a-time-skips-a-deleted-log.md)
- [A restored export forgot who had revoked each decision](restores/restored-export-forgets-who-revoked.md)
- [An aborted restore was published in place of the next](restores/aborted-restore-is-published-for-the-next.md)
- [An export from a time passed a fork](restores/export-from-a-time-passes-a-fork.md)
- [A repeated restore ignored its own `--other-erasures`](restores/repeated-restore-drops-other-erasures.md)
- [A restored export gave a withdrawn row to a stranger](restores/restored-export-gives-a-withdrawn-row-to-a-stranger.md)
- [A restore of a branch claimed revocations that only its trunk had](restores/branch-claims-revocations.md)
- [An export with --no-audit brought an erased mention back](restores/export-without-audit-lacks-orders.md)
- [After a renumbering, a saved id came to open somebody else](restores/renumbering-misleads-an-id.md)
- [A restore to a time led an ambiguous id to somebody else](restores/restore-to-a-time-makes-an-id-certain.md)
- [A restore that replays a log never ended after two failures](restores/twice-killed-restore-never-ends.md)
- [A checkpoint that killed every distributor was never given up](restores/checkpoint-that-kills-is-kept.md)

## Salvage

- [The first list of lost files could lack some](salvage/first-list-lacks-a-lost-file.md)
- [A salvage dropped mentions of which a copy had returned, and said that it gave up nothing](salvage/copy-returns-during-salvage.md)
- [`serve` forgot a damaged segment within ten seconds](salvage/damage-leaves-the-list.md)
- [`serve` ignored a missing file that was put back while it ran](salvage/file-put-back-is-ignored.md)
- [The start of another segment in one copy's place spoils the other copies](salvage/foreign-copy-spoils-the-others.md)
- [Data was offered for salvage while a running node had all of it](salvage/former-bookie.md)
- [The list of an interrupted salvage was replaced unread](salvage/interrupted-salvage-loses-its-list.md)
- [A salvage gives up a copy that is too long and has lost its end](salvage/longer-copy-is-given-up.md)
- [A lost archive of the audit trail was never reported](salvage/lost-audit-archive.md)
- [A cluster's salvage gives up 256 KiB for one bad bit](salvage/one-bit-costs-an-entry.md)
- [A salvage takes the start of another segment for the lost one, and does not say so](salvage/part-of-another-segment.md)
- [`coref salvage` said that nothing was lost, if `serve` had just restarted](salvage/restart-during-salvage.md)
- [A salvage gave up what could still be read](salvage/salvage-drops-readable-rows.md)
- [A salvage forgot an erasure that was published but never answered](salvage/salvage-forgets-unanswered-erasure.md)
- [A salvage put mentions back into entities that they had left, and did not say so](salvage/salvage-moves-survivors.md)
- [A salvage dropped the search that its snapshot had left](salvage/salvage-of-an-unsettled-epoch.md)
- [A salvage gave up the data of a node that only restarted](salvage/salvage-outruns-consent.md)
- [After a salvage or a restore, ids that had been served named other people](salvage/salvage-reuses-ids.md)
- [A second salvage revived a decision that had raced the first](salvage/salvage-revives-a-late-decision.md)
- [A salvage undid erasures and revocations](salvage/salvage-revives-erased.md)
- [A salvage undid decisions and revisions, and reported no loss](salvage/salvage-undoes-corrections.md)
- [A salvage gave up nodes that went down after its consent](salvage/salvage-with-nobody-gone.md)
- [A salvage gave up a whole segment for its last bytes](salvage/salvage-without-a-footer.md)
- [A second salvage hid what the first had given up](salvage/second-salvage-hides-the-first.md)
- [A salvage that was never published revoked an acknowledged decision](salvage/unpublished-salvage-revokes.md)
- [`ingest --wait` exited 0 after a salvage had given up its mentions](salvage/wait-outlives-salvage.md)
- [A salvage did not list the waiting decisions that it ended](salvage/salvage-drops-a-waiting-merge.md)
- [A salvage gave up a log that the backup had](salvage/salvage-ignores-a-backed-up-log.md)
- [A salvage gave up mentions that a backup had](salvage/salvage-ignores-backups.md)
- [A "same" that a salvage had revoked still held a stranger](salvage/salvage-leaves-a-stranger.md)
- [The list of losses was incomplete, and did not say so](salvage/salvage-list-omits-entities.md)
- [A salvage ignored a target that was named again](salvage/salvage-ignores-a-target-named-again.md)
- [A salvage brings retired ids back](salvage/salvage-revives-a-retired-id.md)
- [Files on running nodes were listed as lost](salvage/cut-link-is-called-a-loss.md)
- [A lost file kept nodes from becoming ready](salvage/lost-file-keeps-nodes-unready.md)
- [A salvage gave up mentions that its own log still had](salvage/salvage-ignores-its-own-log.md)
- [After a salvage, a refused stranger kept the lost person out](salvage/salvage-serves-refused-strangers.md)
- [An export forgot which mentions were substitutes](salvage/export-after-a-salvage-keeps-strangers.md)
- [A salvage replaced an intact mention by a refused row](salvage/salvage-admits-a-refused-row.md)
- [A salvage from the held log served refused strangers](salvage/salvage-from-the-log-lets-strangers-win.md)
- [After a salvage, an erased person's id opened somebody else](salvage/salvage-leads-an-erased-id-to-a-stranger.md)
- [After a salvage, a retired id no longer followed its mentions](salvage/salvaged-id-no-longer-follows-its-mentions.md)
- [After a salvage, a refused stranger kept a feed out](salvage/salvaged-stranger-keeps-a-feed-out.md)
- [A salvage that lacked some cuts served refused strangers](salvage/salvage-without-cuts-lets-strangers-win.md)
- [A salvage moves mentions that it does not list](salvage/salvage-moves-an-unlisted-mention.md)
- [A salvage across a gap in the log served refused strangers](salvage/salvage-across-a-gap-admits-a-refused-row.md)
- [After a repair, the retained epochs answered 503 for good](salvage/repaired-epoch-stays-unreadable.md)
- [A salvage across a gap in the log served old revisions, and listed none](salvage/salvage-across-a-gap-hides-a-lost-revision.md)
- [A salvage with a whole log changed the conflicts](salvage/salvage-changes-conflicts.md)
- [A merge of entities that a salvage had revoked still held two strangers](salvage/salvage-revokes-a-merge-and-leaves-it-merged.md)
- [A salvage left a merge contradicted by nothing](salvage/salvage-leaves-half-a-merge.md)
- [After a repair, the model of a retained epoch answered 503 for good](salvage/repaired-model-stays-unreadable.md)
- [The corrupt model of a retained epoch answered 503 for good](salvage/corrupt-model-stays-unreadable.md)
- [A salvage took a trimmed log for a whole one](salvage/salvage-misses-a-trimmed-gap.md)
- [A salvage doubted the mentions that its log vouched for](salvage/salvage-doubts-what-the-log-proves.md)
- [A salvage erased a withdrawn mention, or served it again](salvage/salvage-erases-or-serves-a-withdrawn-mention.md)
- [A salvage led an ambiguous id to somebody else](salvage/salvage-makes-an-id-certain.md)
- [A deleted row kept a salvage from ending](salvage/deleted-row-stops-a-salvage.md)
- [A salvaged older body took a stranger's entity id](salvage/older-body-takes-a-strangers-id.md)

## Security

- [Bundled libraries had known advisories](security/bundled-libraries.md)
- [Mentions and the audit trail were readable by every local account](security/data-readable-by-all.md)
- [A feed's terminal escapes were printed raw](security/escapes-in-a-bad-line.md)
- [A stranger's flood of new connections shut the others out](security/flood-of-connections.md)
- [A client without a token could end a node's server](security/many-headers.md)
- [One reader could close a node to everybody](security/reconcile-stalls-gateway.md)
- [Without TLS, a stranger could pass a handshake on and make its own calls](security/relayed-handshake.md)
- [92 bytes from a stranger ended a voter](security/stranger-ends-voters.md)
- [The limits on connections made users pay for a flood](security/stranger-evicts-users.md)
- [A stranger could take over ZooKeeper's sessions](security/stranger-keeps-session.md)
- [A stranger could open ZooKeeper sessions](security/stranger-opens-session.md)
- [An upload that stopped kept its connection for four minutes, and not two](security/timed-out-upload-stays-open.md)
- [A weak secret could be guessed offline, at one HMAC a guess](security/weak-secret.md)
- [The right to ingest could test a guess at a name, and leave no trace](security/sample-tests-a-guess.md)

## Spark

- [On Spark, a glob in the folder `run{1}` read the files of `run1`](spark/braces-in-the-working-folder.md)
- [A master that woke from a pause could still register a driver twice](spark/driver-registered-twice.md)
- [A Spark master that was recovering was said to refuse a kill](spark/false-refusal-to-kill.md)
- [The fix of `dead-link-in-a-folder` refused some of Hadoop's globs](spark/globs-of-hadoop.md)
- [On Spark a row was lost to an overlapping id](spark/overlapping-ids-on-spark.md)
- [An executor that Spark had forgotten stayed, and each stage waited for it](spark/passed-over-executor-stays.md)
- [Spark launched 33,550 executors in a minute](spark/read-only-spark-folder.md)
- [`resolve --spark` exited 0 with yesterday's output](spark/spark-in-cluster-mode.md)
- [Two Spark jobs with one output folder both exited 0](spark/spark-jobs-at-once.md)
- [Spark's pages asked for the admin token over plain HTTP](spark/spark-pages-in-clear.md)
- [`--spark` replaced a link or a pipe](spark/spark-replaces-a-link.md)
- [On Spark, a file whose name Java cannot decode was left out](spark/spark-skips-a-foreign-name.md)
- [On Spark, `link/../file` meant another file](spark/spark-steps-out-of-a-link.md)
- [A stranger could use up Spark's network memory](spark/stranger-fills-spark.md)
- [After a restart of all nodes, Spark's workers restarted once more](spark/worker-loses-its-grace.md)
- [Reading a table needed Guava, which the jar for Spark lacks](spark/tables-need-guava.md)

## Tables

- [Parquet compressed with Brotli was refused](tables/brotli-parquet.md)
- [Birth dates in Oslo's or Amsterdam's zone moved back a day](tables/dates-in-merged-zones.md)
- [A date from Parquet moved back a day](tables/dates-with-a-zone.md)
- [Parquet with an empty page was refused](tables/empty-parquet-page.md)
- [A frame and its Parquet gave different text, and some of Parquet's was wrong](tables/frames-and-parquet-differ.md)
- [A damaged gzip file passed for a shorter one](tables/gzip-in-parts.md)
- [`--ignore` left out only one of two columns of one name](tables/ignored-column-twice.md)
- [A list of dates, or a half float, gave other text from a frame than from Parquet](tables/list-of-dates-in-a-frame.md)
- [`resolve` lost the first line of a file with a byte order mark](tables/mark-at-a-cut.md)
- [A column of dicts or a struct lost its attributes](tables/nested-columns.md)
- [`--no-check` let one table displace another's rows](tables/no-check-skips-ids.md)
- [A month or a year of NumPy was given a day](tables/numpy-month-gets-a-day.md)
- [A column `revision` hid that the ids of two tables overlap](tables/overlapping-ids-with-revisions.md)
- [Two ditto marks swallowed 600 rows](tables/quote-in-a-tsv.md)
- [A numbered table was refused after one of its names had been corrected](tables/same-file-after-a-correction.md)
- [A frame with sets in it made conflicts when it was sent again](tables/sets-in-a-frame.md)
- [Line numbers that drifted, and other slips of tables and limits](tables/slips-of-tables-and-limits.md)
- [A struct about somebody else lent a row its identifier](tables/struct-lends-its-identifier.md)
- [An earlier file of the same name was overlooked while it waited at another node](tables/tomorrows-file-elsewhere.md)
- [Tomorrow's file displaced today's rows](tables/tomorrows-file.md)
- [In Python, a second numbered frame displaced the first](tables/tomorrows-frame.md)
- [Polars' integers of 128 bits were stored as garbage](tables/wide-integers-of-polars.md)
- [A date in a Parquet struct was read in another field's zone](tables/zone-of-a-neighbour.md)
- [A date in a table of fastparquet moved back a day](tables/zone-of-fastparquet.md)
- [A birth date in parts was no birth date](tables/birth-date-as-a-struct-is-ignored.md)
- [The command that began earlier won](tables/earlier-command-undoes-a-correction.md)
- [The filings of two sources were one](tables/filings-of-two-sources-merge.md)
- [The header of a joined file became a person](tables/joined-files-make-a-header-a-person.md)
- [A second header with another word for the name became a person](tables/joined-header-with-other-words.md)
- [A whole table in one JSON object became one mention](tables/json-by-columns-is-one-mention.md)
- [Merged cells lost their values](tables/merged-cells-lose-their-values.md)
- [A `doc` of NULL linked strangers](tables/null-filing-links-strangers.md)
- ["Missing" and `#REF!` named a filing](tables/other-words-for-no-filing.md)
- [Two parts gave their rows the same numbers](tables/parts-number-rows-alike.md)
- [A column `_email` was read as `email`](tables/private-column-is-evidence.md)
- [In Python, the next day's numbered file replaced rows of the last](tables/python-numbered-file-replaces-rows.md)
- [Sound files were called damaged](tables/sound-files-are-called-damaged.md)
- [The new guards refused sound files](tables/sound-files-are-newly-refused.md)
- [A quote after a space swallowed a row](tables/spaced-quote-swallows-a-row.md)
- [Strangers passed for corrections by a value or a first word that all rows share](tables/strangers-pass-by-what-all-rows-share.md)
- [Two stray quotes swallowed a row](tables/stray-quote-swallows-the-next-row.md)
- [A table passed the check of its ids by its first 1,000 rows](tables/table-of-strangers-passes-by-its-head.md)
- [Strangers replaced stored people if they were a minority, or were not sampled](tables/table-replaces-strangers.md)
- [A cell was not read as its format shows it](tables/workbook-format-is-not-followed.md)
- [Codes lost letters or zeros in formats of several parts](tables/workbook-formats-of-codes.md)
- [A workbook's escapes stayed in its text](tables/workbook-keeps-its-escapes.md)
- [A filing's "Date" did not reach its mentions](tables/capital-date-of-a-filing.md)
- [Chinese strangers passed for typos](tables/chinese-strangers-pass-for-typos.md)
- [Colleagues replaced each other](tables/colleagues-replace-each-other.md)
- [Frames with different prefixes shared their filings](tables/frames-share-their-filings.md)
- [`--map _phone=phone` dropped the underscore](tables/mapped-private-column-is-evidence.md)
- [After an upgrade, an unchanged numbered file was refused](tables/numbered-file-is-newly-refused.md)
- [Spark's part with one row was taken for a wrapper](tables/part-with-one-row-is-refused.md)
- [Plain corrections were held back](tables/plain-corrections-are-held-back.md)
- [`--shared-ids` did not rename the filings of a table with revisions](tables/revised-table-keeps-shared-filings.md)
- [Rounded ids of filings linked strangers](tables/rounded-filings-link-strangers.md)
- [Screened rows were used up, and two kinds of value were misread](tables/slips-of-frames-and-markdown.md)
- [Wrappers, null markers and no-break spaces were read as data](tables/slips-of-ids-and-wrappers.md)
- [A table with revisions was not guarded against strangers](tables/strangers-with-revisions.md)
- [A first address line let strangers pass](tables/first-address-line-passes-strangers.md)
- [Frames accepted ids that the commands refuse](tables/frames-accept-null-ids.md)
- [A lower revision that came late was a conflict](tables/late-revision-is-a-conflict.md)
- [A frame with a prefix left its stored filings](tables/prefixed-frame-leaves-its-filing.md)
- [A table with revisions hid a conflict](tables/revised-table-hides-a-conflict.md)
- [A second address held a correction back](tables/second-address-holds-a-correction-back.md)
- [Strangers with other e-mail addresses passed for corrections](tables/strangers-pass-with-other-emails.md)
- [A repeated header in a frame became a person](tables/header-in-a-frame-is-a-person.md)
- [Two missing values were joined into the id of a filing](tables/joined-nulls-make-a-filing.md)
- [A nickname in quotes, or a row of totals, refused a sound file](tables/quoted-words-and-rows-of-formulas.md)
- [A frame took a rounded number for the id of a filing](tables/rounded-filings-in-a-frame.md)
- [A birth year of two digits passed for the day](tables/short-birth-year-passes-for-the-day.md)
- [Missing encodings, a mapped date, and private columns in the profile](tables/slips-of-encodings-dates-and-profiles.md)
- [Strangers with near names passed for corrections](tables/strangers-with-near-names.md)
- [One agreement paid for any number of contradictions](tables/strangers-pass-by-a-sum.md)
- [An agent's phone let a stranger replace a company](tables/agents-phone-lets-a-stranger-in.md)
- [A corrected identifier was held back in a narrow table](tables/corrected-identifier-is-held-back.md)
- [`--encoding cp932` garbled Japanese](tables/cp932-is-read-as-chinese.md)
- [The province `NA` passed for a missing part of a filing](tables/filing-of-naples-is-refused.md)
- [A middle initial stood for any word of a stranger's name](tables/initial-stands-for-any-word.md)
- [A group's VAT number hid another company number](tables/shared-vat-hides-another-company-number.md)
- [A son replaced his father](tables/son-replaces-his-father.md)
- [A corrected typo beside a new VAT number became a conflict](tables/same-identifier-excuses-no-typo.md)
- [A "Jr" at another address replaced his namesake, and respelled values held companies back](tables/junior-replaces-his-namesake.md)
- [A quoted word in a header hid the header](tables/quoted-word-in-a-header.md)
- [The repeated header of a frame with renamed columns became a person](tables/renamed-frame-makes-its-header-a-person.md)
- [A frame dropped rows whose names looked like titles](tables/frame-drops-a-row-named-like-a-title.md)
- [A holding company replaced its subsidiary](tables/holding-company-passes-for-a-typo.md)
- [A value that ended with a quoted word in brackets was refused](tables/quoted-word-in-brackets.md)
- [A conflict withdrew a row that had returned](tables/conflict-withdraws-a-returned-row.md)
- [A corrected row never returned](tables/corrected-row-never-returns.md)
- [Folders of days made NDJSON a table](tables/day-folders-make-lines-a-table.md)
- [A dropped source swallowed its next table](tables/dropped-source-swallows-its-next-table.md)
- [A filing's id that Java had rounded linked strangers](tables/filing-rounded-by-spark-links-strangers.md)
- [A late withdrawal took a corrected row](tables/late-withdrawal-takes-a-corrected-row.md)
- [A late withdrawal took a later correction](tables/late-withdrawal-takes-a-later-correction.md)
- [NDJSON in a zip is read as a table](tables/packed-lines-become-a-table.md)
- [Parts withdrew over half of a source unasked](tables/parts-withdraw-over-half-unasked.md)
- [A replacement withdrew what others added while it read](tables/replace-withdraws-what-a-feed-adds.md)
- [A repeated draw lets the earlier load win](tables/retried-draw-lets-the-earlier-load-win.md)
- [A stalled gateway stored rows of a killed replacement](tables/stalled-replacement-adds-a-row.md)
- [A withdrawal brought a mention back](tables/withdrawal-brings-a-mention-back.md)
- [A conditional format replaced a cell's own](tables/workbook-takes-a-conditional-format-for-a-cells.md)
- [A replacement on a busy service withdraws what a feed adds](tables/busy-replace-withdraws-what-a-feed-adds.md)
- [A part followed the plan of a dead run](tables/part-follows-the-plan-of-a-dead-run.md)
- [A body that had been replaced was dropped in silence](tables/replaced-body-is-dropped-in-silence.md)
- [A rival that followed a mention's return was dropped in silence](tables/rival-after-a-return-is-dropped-in-silence.md)
- [An update of a register that the Python client sent dropped owners](tables/python-update-forgets-owners.md)

## Upgrades

- [A row was stored under another's id, which version 0.1 would have given it](upgrades/earlier-id-of-another-row.md)
- [Personal tokens outlasted a secret that was changed with the upgrade](upgrades/new-secret-with-upgrade.md)
- [A node that had missed the upgrade stopped the epochs](upgrades/node-of-the-old-version.md)
- [A table that the older version had sent gave conflicts when it was sent again](upgrades/tables-sent-again.md)
- [The fix of `repeat-of-a-replaced-conflict` ranked whole numbers anew](upgrades/third-body-after-an-upgrade.md)
- [After an upgrade that was given up, the next one ignored revocations](upgrades/tickets-after-going-back.md)
- [After going back, the old version could not read its audit trail](upgrades/trail-after-going-back.md)
- [After an upgrade that was given up, the next one reported a loss and never began](upgrades/upgrade-after-going-back.md)
- [An upgrade moved mentions of a settled snapshot](upgrades/upgrade-moves-mentions.md)
- [An upgrade still moved a mention of a settled snapshot](upgrades/upgrade-takes-an-entity-apart.md)
- [After an upgrade, a corrected row left its filing](upgrades/correction-leaves-its-filing.md)
- [A workbook's ids changed in an upgrade](upgrades/workbook-ids-change-in-an-upgrade.md)
- [An older version's backup lost its tuning](upgrades/earlier-backup-forgets-its-tuning.md)
- [A backup that was forgotten before an upgrade was refused](upgrades/forgotten-earlier-backup-is-refused.md)
- [`--shared-ids` of an old client has no effect on the service](upgrades/old-client-loses-its-shared-ids.md)
- [Filings of two sources that 0.2.0 stored under one id stay one](upgrades/old-filings-of-two-sources-stay-one.md)
- [The older version served a folder whose conversion had begun](upgrades/old-version-runs-during-a-conversion.md)
- [An unchanged table made conflicts after an upgrade](upgrades/same-table-conflicts-after-an-upgrade.md)
- [A restore that the older version had staged never ended](upgrades/upgrade-during-a-restore.md)
- [An upgrade dropped the tuning of a lost model that a backup had](upgrades/upgrade-without-its-model-drops-the-tuning.md)
- [A node of 0.2.0 joined a cluster that was being upgraded](upgrades/old-node-joins-a-conversion.md)
- [An id that was merged before the upgrade did not go back](upgrades/old-export-forgets-whom-an-id-named.md)
- [The command of 0.2.0 wrote an export that lacked files](upgrades/older-command-exports-too-little.md)
- [The tokens of a restore that 0.2.0 had staged were not suspended](upgrades/staged-tokens-stay-valid.md)
- [A replay judges an earlier version's corrections by today's rule](upgrades/replay-rejudges-old-corrections.md)
- [An upgrade applied a strictness that a restore had undone](upgrades/lost-old-model-revives-an-undone-strictness.md)
- [An upgrade took a merge for undone if its joined mention was erased](upgrades/upgrade-drops-sides-after-an-erasure.md)
- [A restore was refused for rows that this version had judged](upgrades/restore-refuses-rows-of-this-version.md)
- [A restore took a salvage's guesses for an earlier version's verdicts](upgrades/restore-trusts-a-salvages-verdicts.md)
- [Any new model would have had an old log judged by an older rule](upgrades/new-model-rejudges-an-old-log.md)
- [An earlier release hung on a target that this one had written to](upgrades/earlier-release-hangs-on-a-target.md)
- [An export during an upgrade forgot whom an id named](upgrades/export-during-an-upgrade-lacks-histories.md)

## Users

- [The trail showed an entry that was on two disks, and then lost it](users/audit-entry-on-two-disks.md)
- [One import made the audit trail unreadable for good](users/audit-import-blocks-trail.md)
- [A reader could open an entity without `audit --about` showing it](users/audit-misses-entity.md)
- [The right `read` alone got a body that a revision had replaced](users/corrected-body-in-conflicts.md)
- [A failed append moved the cursors of `serve`'s audit trail](users/failed-append-moves-cursors.md)
- [A mention's field `result` got into the audit trail](users/field-result-in-the-trail.md)
- [The table of users kept every name that it ever had](users/former-names-pile-up.md)
- [A grant that was taken back before it arrived still took effect](users/late-grant-never-repeated.md)
- [A late try of `user remove` undoes a later grant](users/late-removal.md)
- [A request that its client gave up undid a later revocation](users/late-request-undoes.md)
- [Answered reads had no audit entry after a crash](users/logged-reads-and-a-crash.md)
- [Users within the documented limit ran the voters out of memory](users/many-tokens.md)
- [Some actions left no audit entry](users/missing-audit-entries.md)
- [Just after a grant, other nodes answered by the old rights](users/new-right-not-yet-seen.md)
- [A token that was listed as revoked worked again when its secret returned](users/old-secret-revives-tokens.md)
- [The trail had a decision that was refused for its ticket](users/refused-decision-in-the-trail.md)
- [A removed administrator could let themselves in again](users/removed-admin-returns.md)
- [A confirmed revocation did not hold at one node, which then undid it everywhere](users/revocation-after-a-lost-one.md)
- [A repeated `user set` returned while other nodes still accepted the right](users/right-taken-twice.md)
- [The users could not be listed with a voter down, unless somebody had listed them before](users/saved-users-nobody-listed.md)
- [The users could not be listed with a voter down, though their table was on three disks](users/saved-users-not-listed.md)
- [A ticket that was lost with two disks outranked a later revocation](users/ticket-on-two-disks.md)
- [Changing the secret did not end personal tokens](users/tokens-after-new-secret.md)
- [The audit trail named only 100 of the mentions set apart](users/audit-misses-mentions-set-apart.md)
- [A refused split was in the audit trail](users/refused-split-in-the-trail.md)
- [Watching a retired entity left no entry about it](users/watchlist-missing-from-audit.md)
- [The trail of an entity lacked two kinds of read](users/reads-missing-from-an-entity.md)
- [An unverified address signed in as an analyst](users/unverified-email-signs-in.md)
- [A delayed second try of a removal undid a later grant](users/late-second-try-of-a-removal.md)
- [Another administrator's removal ended the pause of grants](users/removing-and-granting-holds-off-a-removal.md)
- [A bound token could add to the filing of another source](users/bound-token-joins-another-filing.md)
- [`audit --about` lost the readers of a merged entity](users/audit-forgets-readers-after-a-merge.md)
- [`serve` made a reader's token the admin's](users/lesser-token-becomes-the-admin.md)
- [A refused decision showed people to a user without `read`](users/refusal-shows-candidates.md)
- [Withdrawals, purges by the deadline and listings of ids were not in the trail](users/removals-leave-no-entry.md)
- [A watchlist outlived its owner](users/watchlist-outlives-its-owner.md)
- [A removal that was cut short left the watchlists to the next user](users/cut-removal-leaves-the-watchlists.md)
- [A gateway whose clock was ahead could delete valid tokens](users/wrong-clock-deletes-tokens.md)

## Voters

- [A ZooKeeper client that was closed while it connected could end the JVM](voters/closed-client-ends-the-jvm.md)
- [One stray disk, or one node with wrong seeds, destroyed a cluster](voters/disk-of-an-earlier-cluster.md)
- [An election broke every running download](voters/election-breaks-downloads.md)
- [Manifests outgrew ZooKeeper, and a long retention killed the voters](voters/large-manifests.md)
- [`lost-voters` stayed in force, and could not help with two of four gone](voters/lost-voters.md)
- [With the seeds replaced, one damaged list of voters kept the cluster down](voters/replaced-seeds.md)
- [A replaced voter and two empty disks made a quorum of the past](voters/replaced-voter-returns.md)
- [One flipped bit kept a voter out for a whole term](voters/rotten-accepted-epoch.md)
- [One flipped bit in a follower's log stopped the cluster at its next election](voters/rotten-log-of-a-follower.md)
- [One flipped bit in a voter's log made it lead with a tree of the past](voters/rotten-voter-log.md)
- [One flipped bit in a voter's snapshot outvoted the right voter](voters/rotten-voter-snapshot.md)
- [A flipped length could make a running follower forget an acknowledged write](voters/short-log-of-a-follower.md)
- [With three voters, writes were on two disks](voters/two-of-three-disks.md)
- [A write that was lost before its third disk was confirmed](voters/write-lost-before-its-third-disk.md)
- [Replacing the seeds' machines founded a second cluster](voters/zone-of-the-seeds.md)
- [Decisions and erasures got a 503 when a voter restarted](voters/decisions-while-voters-restart.md)
- [One death during a change of the voters stopped the cluster](voters/node-dies-while-a-voter-joins.md)
- [Queries got a 503 while ZooKeeper's leader was drained](voters/queries-while-the-leader-drains.md)
- [Two nodes of three answered no query, and gave a wrong reason](voters/staged-epoch-stops-queries.md)
- [A voter with unreadable settings forgot its lists of voters](voters/unreadable-settings-forget-the-voters.md)
- [The leader's death while a voter joins can stop the others](voters/leader-dies-while-a-voter-joins.md)
- [The status did not name the newcomer that the voters waited for](voters/status-names-the-awaited-newcomer.md)
- [A voter went on writing to a deleted log](voters/deleted-voter-log-counts-as-whole.md)
- [A voter went on writing to a log that was cut in place](voters/emptied-voter-log.md)
- [A voter with a cut log and a later term was elected](voters/cut-logs-of-a-later-term-win.md)
- [A voter gave up sound files after a loss of power during its snapshot](voters/power-loss-during-a-voters-snapshot.md)
- [A seed's vote went to a small machine for good](voters/small-node-takes-a-seeds-vote.md)
- [Waiting nodes flooded a slow voter, and no quorum formed](voters/waiting-nodes-flood-a-slow-voter.md)
