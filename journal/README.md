# The journal

One file for each design decision: the problem and how we knew, the options with their numbers, why
we chose, and what we got wrong. An entry's figures are those of the commit that it names. Where a later
entry has overtaken it, its first lines say so. "The starting design" and "the early trials" are a sketch
and some throwaway prototypes from before this repository.

Older entries use the names of their time; [the glossary](../docs/glossary.md#former-names) translates them.

## Ten decisions that shape today's design

1. [The model](the-model.md) is a few factors for each entity, fitted without labels. [A generative model](a-generative-model.md) lost to it on real records.
2. [Entities move only along edges that were scored first](moves-and-placement.md), and not at random as in the paper.
3. [An epoch is pure stages over sharded tables](stages-over-tables.md), so the same code runs on threads and on Spark, and any task can be run again.
4. [A large entity is collapsed into a few sub-entities](sealed-sub-entities.md), so that no change costs its size.
5. [A new mention is attached first](attach-first.md), and becomes an entity only if it joins none.
6. [Compound blocking keys](keys-that-survive-crowding.md) keep recall up at a hundred million mentions, and [an idle search](idle-search.md) looks where a day cannot.
7. [Epochs run on a stock Spark](stock-spark.md), at 1.5 to 1.9 times the time of our own scheduler.
8. [State lives in immutable segments of our own format](segment-format.md), and [all but the record can be rebuilt](one-rebuild.md).
9. [The log is cut](cutting-the-log.md), and [the newest epoch is read](reading-the-newest-epoch.md), without trusting a clock or a stale read.
10. [A voter that may have an old disk waits](voters-with-old-disks.md), by a rule that is checked exhaustively.

## All entries

**The three failures** of distributed search

- Skew: [one name on a quarter of the mentions, and one entity](skew.md)
- Reshuffling: [what the search proposes, and who owns what](moves-and-placement.md), with the paper's baselines
- Waste: [where the search's time went](search-cost.md), [placing before sampling](placing-before-sampling.md), and [what a day's mention costs it](newcomers.md) *(partly overtaken)*

**The model and the data**

- [Feeds: rejects, filings, and where mentions are read from](feeds.md)
- [A log of changed mentions](the-log-of-changed-mentions.md)
- [Handing a data frame to the resolver](frames-as-parquet.md)
- [Two early models, and why neither shipped](two-early-models.md)
- [The model: three factors](the-model.md)
- [Rereading the model](rereading-the-model.md)
- [Long texts, and people who are much named](long-texts.md)
- [A generative model, against the patched one](a-generative-model.md)
- [Mixed sources: weights for each](mixed-sources.md)
- [Namesakes with serial numbers](serial-numbers.md)
- [Keys that identify, and dates as a source writes them](keys-that-identify.md)
- [Recall in a vast corpus](recall-in-a-vast-corpus.md) *(partly overtaken)*
- [What the model gets wrong in a billion mentions](errors-in-a-billion.md)
- [Keys that survive crowding](keys-that-survive-crowding.md)
- [One fact in two forms](one-fact-in-two-forms.md)
- [Names on real records: long company names, short common names, aliases and dates](names-on-real-records.md)
- [One reading of names for the model and for search](one-reading-of-names.md)
- [Counting words over the whole corpus](counting-the-whole-corpus.md)
- [What the model loses at scale, and aliases from a sample by person](aliases-from-a-sample-by-person.md)
- [Values that turn common, and sources that come late](values-that-turn-common.md)
- [Finding the holders of a value that turns common](holders-of-a-value.md)
- [Households without birth dates](households-without-dates.md)
- [Words that look alike](words-that-look-alike.md)
- [A new source, before its refit](a-new-source.md)
- [Mentions in one document](mentions-in-one-document.md)
- [A hard corpus that keeps no state](a-corpus-without-state.md)
- [Making the rivals strong](strong-rivals.md)

**The search**

- [Attach first](attach-first.md)
- [One epoch settles a day](one-epoch-a-day.md)
- [Why a day's mentions joined a giant's smaller piece](pieces-of-a-giant.md)
- [Rejecting candidates without reading them](fewer-offers.md)
- [Searching while nothing arrives, and where Metropolis-Hastings beats greedy search](idle-search.md)
- [Pure stages over sharded tables, and an entity's home](stages-over-tables.md)
- [Sealing a large entity into a few summaries](sealed-sub-entities.md)
- [Taking a sealed entity apart](taking-entities-apart.md)
- [Refitting without stopping](refit-beside-the-epochs.md), and [the model that a load ends with](loading-a-base.md)
- [Loading a base in one epoch](bulk-load.md), and [sorted by name](a-sorted-base.md)
- [Where a first load's time goes, and clients that keep in step](clients-in-step.md)
- [A base of 1,000 parts](a-base-of-1000-parts.md)
- [A cheaper refit, and dense nodes](a-cheaper-refit.md)
- [Epochs that cannot succeed](epochs-that-cannot-succeed.md) *(partly overtaken)*
- [A failed epoch was repeated unchanged for ever: memory budgets and the quarantine](quarantine.md)
- [An id that was lost within one epoch](ids-within-an-epoch.md)

**Analysts**

- [Decisions that hold by construction](decisions.md)
- [Decisions on whole entities](decisions-on-entities.md)
- [Making and revoking in order, without a clock](ordering-rulings.md)
- [Explanations and reconciliation from the search's own summaries](explanations-and-reconciliation.md)
- [Reconciliation allows for lookalikes](reconciling-strangers.md)
- [Reading a huge entity in bounded memory](reading-huge-entities.md)
- [Wrong answers that a new user met](wrong-answers.md)
- [Pages without a build tool](pages-without-a-build.md)
- [Named users, and an audit trail beside erasure](named-users.md)
- [A release: an archive, and a wheel with its own Java](release.md)
- [Reading CSV and Parquet](tables-in.md)
- [Tables as people save them, and a profile of each](tables-as-saved.md)
- [Flat JSON is stored as it was sent, and read as attributes](flat-json.md)
- [A feed of changes that rides on the directory](the-feed-of-changes.md)

**Storage**

- [Segment files, against RocksDB's and Lucene's](segment-format.md)
- [Reading segments by position, not through a mapping](reading-by-position.md)
- [One rebuild for upgrades, restores and lost segments](one-rebuild.md)
- [Version 5 of the manifest, and a salt for each segment](manifest-version-5.md)
- [Manifests in pages of changes](manifests-in-pages.md)
- [Splitting shards online](splitting-shards.md)
- [A short outage should move nothing](a-short-outage.md)
- [Restarting a cluster with one command](restarting-a-cluster.md)
- [Backups copy the service's own files](backups.md)
- [An export holds its epoch by a lease](export-leases.md)
- [Epoch numbers after a restore](epochs-after-a-restore.md)
- [Erasure: a tombstone, and a purge that is the one rebuild](erasure.md)
- [Compaction](compaction.md), and [merges in the background](merges-in-the-background.md)
- [Merges between the days, and reading only what a day needs](merges-between-days.md)
- [A directory for the feed of changes](change-directory.md)
- [Deleting blobs while distributors come and go](collection-without-locks.md)
- [Where a node's disk goes](disk.md)
- [Three copies in place of five](three-copies.md)
- [Segments that belong to their shard](replica-store.md)
- [The replica store becomes the only one](only-the-replica-store.md)
- [Room: mentions first](room.md), and [room for a rebuild](room-for-a-rebuild.md)
- [Patches: write what changed in a row](patches.md)
- [Fewer bytes a day, and no cache](fewer-bytes-a-day.md), and why there are still three copies
- [Searching by name without asking every shard](name-search.md)
- [A search in one step](search-in-one-step.md) *(overtaken)*
- [A lighter directory, and exact names first](a-lighter-directory.md)
- [Values, filings and pages on one kind of list](values-filings-and-pages.md)
- [Screening: finding aliases without a new table](screening-aliases.md)
- [Confidence, the review queue, strictness and learning from answers](confidence.md)
- [Text: more keys, many namesakes, and inflected names](namesakes-and-endings.md)

**The promises**

- [Where the end of the log is kept](cutting-the-log.md)
- [Three log writers, and one transaction for a mark](log-writers.md)
- [Watching the members of a large cluster](watching-the-members.md)
- [Reading the newest epoch](reading-the-newest-epoch.md)
- [A voter that may have an old disk](voters-with-old-disks.md), and a model that broke five of our rules
- [Of three votes, none moves unasked](no-vote-moves-unasked.md)
- [When every copy of a ledger is lost](lost-ledgers.md)
- [Zones](zones.md)
- [Voters that are new, or wrong](voters-that-are-new-or-wrong.md)
- [Where the seconds went when a node was lost](losing-a-leader-quickly.md)
- [Passing the distributor's post on](handing-over.md)
- [Reading from nodes that may be stale, paused or gone](reading-shards-that-may-be-wrong.md)
- [Saying no to a feed, and knowing when it is in](backpressure-and-waiting.md)

**Epochs on many nodes**

- [The distributor runs its own resident workers](resident-workers.md), and [both engines on real machines](engines-on-real-machines.md); [the full size](the-full-size.md)
- [Preparing for a thousand workers](a-thousand-workers.md)
- [The distributor runs its own resident workers](resident-workers.md)
- [Spark leaves the service](spark-leaves-the-service.md)
- [Reads are confirmed by registers](reads-from-registers.md)
- [The service on a stock Spark, and what that costs](stock-spark.md)
- [What a Spark stage costs, and light mail through the driver](cheaper-stages.md)
- [Warm workers, the first day, and queries first](warm-workers.md)
- [Stragglers among resident workers](stragglers.md)
- [Where a day's time goes on a cluster](a-day-on-a-cluster.md)
- [The batch job on the user's Spark](batch-on-spark.md)
- [Spark without a master](spark-without-a-master.md) *(overtaken)*
- [The cost of a stage](the-cost-of-a-stage.md) *(overtaken)*
- [One exchange, from three nodes to a thousand](one-exchange.md) *(overtaken)*
- [Shifts: a stage is no longer a Spark job](shifts.md) *(overtaken)*
- [Slow nodes get fewer shards](slow-nodes.md) *(overtaken)*
- [Free cores take over shards](taking-over-shards.md) *(overtaken)*
- [Losing a node at peak load](losing-a-node-at-peak.md) *(overtaken)*
- [Removing the squares, without cells](squares-without-cells.md)
- [What ZooKeeper is asked](what-zookeeper-is-asked.md)
- [One protocol between nodes](one-protocol.md)
- [TLS between nodes, from the secret](tls-between-nodes.md)
- [Plain HTTP beyond loopback needs the operator's word](plain-http.md)
- [The cluster's health in `/metrics`, and alerts on it](alerts.md)
- [Climbing the ladder](climbing-the-ladder.md)

**Speed**

- [The cost of a score](the-cost-of-a-score.md)
- [Less work in a day's stages](less-work-in-a-day.md)
- [The cost of a query](the-cost-of-a-query.md)
- [Queries beside the catch-up](queries-beside-the-catch-up.md)
- [What a query costs on small virtual machines: packets](packets-for-each-query.md) *(partly overtaken)*
- [Queries and epochs on one core](sharing-a-core.md) *(partly overtaken)*
- [The tuning for queries, at ten a second for each node](queries-at-the-real-rate.md)
- [Refusing in time](refusing-in-time.md)
- [Memory for the shards](memory-for-the-shards.md)

**Testing and measuring**

- [Names and layout; libraries in place of our own parser and caches](names-and-layout.md)
- [Tests side by side](tests-side-by-side.md)
- [What the fixes before 0.2.0 cost](what-the-fixes-cost.md)
- [An epoch that one can read: maintenance tasks, passes, and the refit as a table](readable-epoch.md)
- [Planted bugs and mutation testing](mutation-testing.md)
- [An outside check of the promises](an-outside-check.md)
- [The checks of release 0.1.0](checks-of-0.1.0.md), and [of 0.2.0](checks-of-0.2.0.md)
- [Fuzzing that luck cannot fail](fuzzing.md)
- [Measuring the main job without flattering it](measuring-the-main-job.md)

**Input**

- [Sources, and which load of a table wins](sources-and-loads.md)

## Bugs

One file for each bug that was mended after the review of `3a1c9726`: how it showed, its cause, the fix, its test, and what it cost. They are in the order of
[their cases](../cases/README.md)' names. Those that remain are [stated limits](../docs/limits.md).

- [An aborted restore left its export's audit trail and restrictions](bug-abort-keeps-the-trail.md)
- [An abort missed a claim that it could not read](bug-abort-misses-the-claim.md)
- [A restore was published after its abort was confirmed](bug-aborted-restore-is-published.md)
- [`restore --above` was ignored on a second run](bug-above-is-ignored.md)
- [`--out /dev/stdout >> FILE` destroyed the file](bug-appended-output.md)
- [Of two `--attr` with one key, the first was dropped](bug-attr-given-twice.md)
- [The trail showed an entry that was on two disks, and then lost it](bug-audit-entry-on-two-disks.md)
- [One import made the audit trail unreadable for good](bug-audit-import-blocks-trail.md)
- [A reader could open an entity without `audit --about` showing it](bug-audit-misses-entity.md)
- [The backlog could say 0 for an epoch that lacked the mentions](bug-backlog-of-an-older-epoch.md)
- [A reader's slice displaced an administrator's in a restore](bug-better-slice-is-skipped.md)
- [On Spark, a glob in the folder `run{1}` read the files of `run1`](bug-braces-in-the-working-folder.md)
- [Parquet compressed with Brotli was refused](bug-brotli-parquet.md)
- [No epoch was published during a bulk load](bug-bulk-load-holds-epochs.md)
- [Bundled libraries had known advisories](bug-bundled-libraries.md)
- [Thousands of one company's filings in one epoch stayed apart](bug-busy-company.md)
- [A chain counted decisions that an erasure had deleted](bug-chain-counts-erased-decisions.md)
- [A long chain of "same" held up the epochs](bug-chain-outgrows-heap.md)
- [Several large chains of "same" kept every purge from finishing](bug-chain-stops-a-purge.md)
- [A follower of the changes was not told of a restore](bug-changes-after-a-restore.md)
- [A ZooKeeper client that was closed while it connected could end the JVM](bug-closed-client-ends-the-jvm.md)
- [`cluster down` through a link stopped nothing](bug-cluster-down-by-a-link.md)
- [A cluster failed in a folder with an accent, and wrote outside one with a comma](bug-cluster-folder-names.md)
- [In a vast corpus a placeholder identifier merged strangers](bug-common-values-at-size.md)
- [Compare did not show a colleague's decision on the very pair](bug-compare-hides-a-decision.md)
- [The page called different values equal](bug-compare-says-equal.md)
- [The pages showed one attribute as two](bug-compare-splits-a-key.md)
- [A copy of a cluster's folder ran on the original's data](bug-copied-cluster.md)
- [Copies waited up to a quarter of an hour to move to a new zone](bug-copies-wait-for-a-zone.md)
- [A salvage dropped mentions of which a copy had returned, and said that it gave up nothing](bug-copy-returns-during-salvage.md)
- [The right `read` alone got a body that a revision had replaced](bug-corrected-body-in-conflicts.md)
- [A search for a crowded name missed its largest entities, and a bearer of the value](bug-crowded-name-search.md)
- [The Python client took an answer that broke off in its head for an empty one](bug-cut-in-the-head.md)
- [`serve` forgot a damaged segment within ten seconds](bug-damage-leaves-the-list.md)
- [`verify` passed an export whose trail was cut short](bug-damaged-audit-file.md)
- [One damaged file of derived data stopped the epochs of `serve`](bug-damaged-derived-file.md)
- [A damaged entry log was never freed, and no purge ended on its node](bug-damaged-entry-log.md)
- [Mentions and the audit trail were readable by every local account](bug-data-readable-by-all.md)
- [The fix of `mandate-is-no-date` missed dates with a time or a zone](bug-date-with-other-digits.md)
- [Birth dates in Oslo's or Amsterdam's zone moved back a day](bug-dates-in-merged-zones.md)
- [A date from Parquet moved back a day](bug-dates-with-a-zone.md)
- [`resolve FOLDER` passed over a link that led nowhere](bug-dead-link-in-a-folder.md)
- [Similar names were missed within the documented bounds](bug-dead-names-hide-live.md)
- [Revoking and deciding again were applied out of order](bug-decided-again-under-load.md)
- [A decision that was made again was listed last](bug-decided-again.md)
- [Strangers joined an entity that a "same" made](bug-decided-pair-draws-strangers.md)
- [One decision could make every export fail](bug-decision-stops-backups.md)
- [A bookie deleted on the word of any ZooKeeper, and of its own index](bug-deleting-on-doubt.md)
- [One stray disk, or one node with wrong seeds, destroyed a cluster](bug-disk-of-an-earlier-cluster.md)
- [A drain waited for ever for a node that was back in service](bug-drain-waits-for-ever.md)
- [Two drains at once left two nodes in service](bug-drains-at-once.md)
- [A master that woke from a pause could still register a driver twice](bug-driver-registered-twice.md)
- [A row was stored under another's id, which version 0.1 would have given it](bug-earlier-id-of-another-row.md)
- [An election broke every running download](bug-election-breaks-downloads.md)
- [A drain never ended if the node lost its files meanwhile](bug-emptied-while-draining.md)
- [An empty body got a 500 on a cluster](bug-empty-body-at-a-cluster.md)
- [Parquet with an empty page was refused](bug-empty-parquet-page.md)
- [A timed export of a new, empty service replaced the only backup](bug-empty-service-replaces-backup.md)
- [An erased entity's id could be given to a stranger](bug-erased-id-names-a-stranger.md)
- [Erased text could stay in error messages and in temporary files](bug-erased-text-left-over.md)
- [Entities went on showing the text of erased and corrected mentions](bug-erased-value-shown.md)
- [A waiting mention could not be erased, and a mistyped id got no 404](bug-erasing-a-waiting-mention.md)
- [Erasing an id with many bodies stopped all epochs](bug-erasing-many-conflicts.md)
- [An erasure among many revisions left other decisions unchecked](bug-erasure-among-many-revisions.md)
- [Erasing a mention with far-reaching decisions stopped all epochs](bug-erasure-stops-epochs.md)
- [A feed's terminal escapes were printed raw](bug-escapes-in-a-bad-line.md)
- [Epochs stopped for good after a fault had healed, and the status said that all was well](bug-executor-never-removed.md)
- [An export never ended while searches were logged](bug-export-chases-the-trail.md)
- [`export` deleted a user's own files](bug-export-deletes-files.md)
- [Two overlapping exports destroyed the backup](bug-exports-at-once.md)
- [A failed append moved the cursors of `serve`'s audit trail](bug-failed-append-moves-cursors.md)
- [A Spark master that was recovering was said to refuse a kill](bug-false-refusal-to-kill.md)
- [A mention's field `result` got into the audit trail](bug-field-result-in-the-trail.md)
- [A new file's numbered rows vanished under the ids of erased ones](bug-file-after-its-erasure.md)
- [`serve` ignored a missing file that was put back while it ran](bug-file-put-back-is-ignored.md)
- [A posting list's first tail entry removed another list's](bug-first-entry-of-a-tail.md)
- [A fit that outgrew the heap was repeated for ever](bug-fit-outgrows-heap.md)
- [A load that was sent twice kept a model of twice the corpus](bug-fit-to-repeats.md)
- [A machine that flapped got innocent mentions quarantined](bug-flapping-machine-quarantines.md)
- [A stranger's flood of new connections shut the others out](bug-flood-of-connections.md)
- [The start of another segment in one copy's place spoils the other copies](bug-foreign-copy-spoils-the-others.md)
- [A copy that no reader could get counted as whole](bug-forgetful-bookie-index.md)
- [Data was offered for salvage while a running node had all of it](bug-former-bookie.md)
- [The table of users kept every name that it ever had](bug-former-names-pile-up.md)
- [A frame and its Parquet gave different text, and some of Parquet's was wrong](bug-frames-and-parquet-differ.md)
- [One disk that stopped answering stopped the epochs for good](bug-frozen-disk.md)
- [A distributor with a full disk kept its post for a quarter of an hour](bug-full-disk-keeps-post.md)
- [The fix of `dead-link-in-a-folder` refused some of Hadoop's globs](bug-globs-of-hadoop.md)
- [An entity that grew by revisions stopped all epochs](bug-grown-by-revisions.md)
- [A damaged gzip file passed for a shorter one](bug-gzip-in-parts.md)
- [A test of lasting ids failed on one seed in forty](bug-ids-test-without-their-settling.md)
- [`--ignore` left out only one of two columns of one name](bug-ignored-column-twice.md)
- [One bit in a bookie's index, and it deleted its intact segments](bug-index-deletes-segments.md)
- ["SMITH, J. R." was not "J. R. Smith"](bug-initials-in-any-order.md)
- [A stopped export left no export, and none was synced](bug-interrupted-export.md)
- [The list of an interrupted salvage was replaced unread](bug-interrupted-salvage-loses-its-list.md)
- [A proxy's page in JSON passed for the end of the audit trail](bug-json-page-cuts-the-trail.md)
- [`ShareClass` and `share_class` were two keys](bug-keys-without-punctuation.md)
- [Every attempt at a restore appended the whole audit trail again](bug-kill-doubles-the-trail.md)
- [Three kills in one epoch left a merge half done](bug-kills-end-a-merge.md)
- [Three kills in one epoch let a placeholder merge strangers](bug-kills-hide-a-placeholder.md)
- [Large entities never merged, and stopped growing](bug-large-entities-merge.md)
- [Manifests outgrew ZooKeeper, and a long retention killed the voters](bug-large-manifests.md)
- [Near epoch 2^28 a service deleted its data, and from 2^27 its backups were refused](bug-last-epochs.md)
- [A day did not part a false merge](bug-late-evidence.md)
- [A grant that was taken back before it arrived still took effect](bug-late-grant-never-repeated.md)
- [A late try of `user remove` undoes a later grant](bug-late-removal.md)
- [A request that its client gave up undid a later revocation](bug-late-request-undoes.md)
- [A list of dates, or a half float, gave other text from a frame than from Parquet](bug-list-of-dates-in-a-frame.md)
- [A list of identifiers contradicted its own items](bug-list-of-identifiers.md)
- [Answered reads had no audit entry after a crash](bug-logged-reads-and-a-crash.md)
- [Two long chains stayed apart after their "different" was revoked](bug-long-chains-stay-apart.md)
- [A decision with very many notes stalled the epochs, and its export could not be restored](bug-long-decision-stops-a-restore.md)
- [A key of over 50,000 bytes made its entity unreadable](bug-long-key-hides-entity.md)
- [Rows of over 8 KB got a model that was fitted to nothing](bug-long-rows.md)
- [A salvage gives up a copy that is too long and has lost its end](bug-longer-copy-is-given-up.md)
- [A lost archive of the audit trail was never reported](bug-lost-audit-archive.md)
- [A lost file put a day of sound mentions in quarantine](bug-lost-file-quarantines.md)
- [An export replaced the last copy of lost audit entries](bug-lost-trail-replaces-its-backup.md)
- [`lost-voters` stayed in force, and could not help with two of four gone](bug-lost-voters.md)
- [A proxy's maintenance page counted as an erasure or a revocation](bug-maintenance-page.md)
- [`attr.mandate=MD-2019-0052` found every reference of 2019](bug-mandate-is-no-date.md)
- [A client without a token could end a node's server](bug-many-headers.md)
- [Many attribute keys exhausted the heap in the fit](bug-many-keys.md)
- [From about a billion mentions, no bookie survived its start](bug-many-ledgers-restart.md)
- [The status, or a scrape of the metrics, ended a large cluster's gateway](bug-many-ledgers-status.md)
- [Users within the documented limit ran the voters out of memory](bug-many-tokens.md)
- [A company with many trading names fell into entities of 63](bug-many-trading-names.md)
- [`resolve` lost the first line of a file with a byte order mark](bug-mark-at-a-cut.md)
- [A merge in steps left a false merge behind, and large entities kept the epochs going](bug-merge-in-steps.md)
- [Some actions left no audit entry](bug-missing-audit-entries.md)
- [A locale that is not installed garbled names](bug-missing-locale.md)
- ["-" was the rarest of names](bug-nameless.md)
- [The fix of `names-with-other-marks` lost other pairings](bug-names-split-otherwise.md)
- [A search missed names with other apostrophes, vowel points, or a space after a Chinese surname](bug-names-with-other-marks.md)
- [A narrowed search returned an entity that lacks the value](bug-narrowing-by-a-strangers-value.md)
- [`attr.birth_date=` narrowed nothing](bug-narrowing-by-nothing.md)
- [A column of dicts or a struct lost its attributes](bug-nested-columns.md)
- [New columns merged people with different names](bug-new-columns.md)
- [Just after a grant, other nodes answered by the old rights](bug-new-right-not-yet-seen.md)
- [Personal tokens outlasted a secret that was changed with the upgrade](bug-new-secret-with-upgrade.md)
- [An export without the audit trail replaced a backup that had it](bug-no-audit-replaces-a-backup.md)
- [`--no-check` let one table displace another's rows](bug-no-check-skips-ids.md)
- [A node that had missed the upgrade stopped the epochs](bug-node-of-the-old-version.md)
- [A late decision's note could lie on the disks uncounted](bug-note-after-its-purge.md)
- [A note on a mention that a salvage had lost could not be erased](bug-note-on-a-lost-mention.md)
- [Acknowledged notes of decisions were not stored](bug-notes-of-decisions.md)
- [A month or a year of NumPy was given a day](bug-numpy-month-gets-a-day.md)
- [A token that was listed as revoked worked again when its secret returned](bug-old-secret-revives-tokens.md)
- [A cluster's salvage gives up 256 KiB for one bad bit](bug-one-bit-costs-an-entry.md)
- [Two companies that share only an identifier are merged](bug-one-number-across-sources.md)
- [Orderly stops put a sound mention into quarantine](bug-orderly-stops-quarantine.md)
- [`resolve --out` wrote over its input](bug-out-is-an-input.md)
- [`--out X.parquet/` without Spark wrote TSV over the file X.parquet](bug-out-with-a-slash.md)
- [A result that could not be written gave exit 0](bug-output-on-a-full-disk.md)
- [Later evidence broke a decision](bug-outweighed-decision.md)
- [On Spark a row was lost to an overlapping id](bug-overlapping-ids-on-spark.md)
- [A column `revision` hid that the ids of two tables overlap](bug-overlapping-ids-with-revisions.md)
- [An alternative's gain left out an overruled "same"](bug-overruled-same-in-no-gain.md)
- [A proxy's maintenance page was saved as part of a backup](bug-page-in-a-backup.md)
- [A salvage takes the start of another segment for the lost one, and does not say so](bug-part-of-another-segment.md)
- [An executor that Spark had forgotten stayed, and each stage waited for it](bug-passed-over-executor-stays.md)
- [A paused gateway's late append left erased bytes](bug-paused-append.md)
- [A ledger could name one bookie twice](bug-paused-rebuild.md)
- [One hung supervisor stopped the epochs for good](bug-paused-supervisor.md)
- [A person without an identifier stopped growing](bug-person-stops-growing.md)
- [A restore or a purge hid a placeholder](bug-placeholder-across-a-restore.md)
- [A placeholder at the head of a list hid the birth date after it](bug-placeholder-hides-a-date.md)
- [A placeholder in lists of dates made its whole year count as none](bug-placeholder-spoils-its-year.md)
- [A prolific entity lost its name](bug-prolific-loses-its-name.md)
- [A person who files often fell apart](bug-prolific-person.md)
- [Once an old salvage's list was lost, no purge could succeed](bug-purge-after-lost-list.md)
- [`purge --wait` returned while the log held an erased line that was sent again](bug-purge-before-the-resent-epoch.md)
- [A wrong wall clock started a purge, and a purge's back-off was forgotten](bug-purge-by-the-wall-clock.md)
- [A purge took the place of a refit that was due](bug-purge-cancels-a-refit.md)
- [A purge dropped the search that an epoch had carried over](bug-purge-drops-carried-search.md)
- [A purge fitted for ever, and empty epochs never stopped](bug-purge-fits-for-ever.md)
- [No epoch was published during a purge, which also needed the disk twice](bug-purge-holds-epochs.md)
- [A purge reported done while an aborted restore's copy stayed](bug-purge-misses-aborted-restore.md)
- [`purge --wait` hung if anybody erased meanwhile](bug-purge-waits-for-weeks.md)
- [The Python client never left a node that answered 429](bug-python-stays-at-429.md)
- [The Python client never left a node whose certificate had expired](bug-python-stays-at-a-bad-certificate.md)
- [Two ditto marks swallowed 600 rows](bug-quote-in-a-tsv.md)
- [Taking a mention from an entity could leave a wrong score](bug-rare-values-keep-a-link.md)
- [Spark launched 33,550 executors in a minute](bug-read-only-spark-folder.md)
- [An upgrade, or the loss of the model, dropped a refit](bug-rebuild-drops-a-refit.md)
- [On a nearly full disk, lost derived tables were never made again](bug-rebuild-on-a-full-disk.md)
- [A reconciliation query with several values for a property found nobody](bug-reconcile-several-values.md)
- [One reader could close a node to everybody](bug-reconcile-stalls-gateway.md)
- [Recovery splits an epoch for lack of room, and then needs more](bug-recovery-splits-for-room.md)
- [`attr.mandate=FR-2019-42` found the bearer of `UK-2019-42`](bug-reference-with-other-letters.md)
- [The trail had a decision that was refused for its ticket](bug-refused-decision-in-the-trail.md)
- [Without TLS, a stranger could pass a handshake on and make its own calls](bug-relayed-handshake.md)
- [A removed administrator could let themselves in again](bug-removed-admin-returns.md)
- [One value from two sources counted as two](bug-renamed-across-sources.md)
- [A repeat with its nested keys in another order was a conflict](bug-repeat-in-another-layout.md)
- [A conflict's winner depended on the layout in which it came first](bug-repeat-of-a-replaced-conflict.md)
- [Repeating a failed `ingest` of a frame left rows out](bug-repeated-call-skips-rows.md)
- [With the seeds replaced, one damaged list of voters kept the cluster down](bug-replaced-seeds.md)
- [A replaced voter and two empty disks made a quorum of the past](bug-replaced-voter-returns.md)
- [A refit that had begun rescoring stopped the epochs on a nearly full disk](bug-rescoring-without-room.md)
- [`coref salvage` said that nothing was lost, if `serve` had just restarted](bug-restart-during-salvage.md)
- [A restore revived shared tokens if the secret had changed after the export](bug-restore-after-a-new-secret.md)
- [A command that joined a restore left the shared tokens valid](bug-restore-again-keeps-shared-tokens.md)
- [A restore forgot what counted towards the next refit](bug-restore-forgets-the-counts.md)
- [A restore that could not fit was repeated for ever](bug-restore-into-a-smaller-heap.md)
- [A kill just after a restore lost the copy of its erasures](bug-restore-loses-its-orders.md)
- [A restore put replaced revisions into the system's temporary folder](bug-restore-needs-tmp.md)
- [A restore dropped the work that its snapshot had left](bug-restore-of-an-unsettled-epoch.md)
- [A restore of over 3 TB was impossible](bug-restore-of-many-chunks.md)
- [A restore stored entries of the trail twice](bug-restore-repeats-the-trail.md)
- [A restore made revoked shared tokens valid again](bug-restore-revives-shared-tokens.md)
- [An erasure that was acknowledged during a restore missed the restored epoch](bug-restore-skips-erasure.md)
- [Mentions that were acknowledged during a restore missed their epoch](bug-restore-skips-fresh.md)
- [Each new distributor began the retention again](bug-retention-starts-again.md)
- [Too high a revision passed the check of `ingest`](bug-revision-passes-the-check.md)
- [Short revisions of long mentions needed more disk than was set aside](bug-revisions-outgrow-their-room.md)
- [A confirmed revocation did not hold at one node, which then undid it everywhere](bug-revocation-after-a-lost-one.md)
- [An export kept replaced revisions that were cut short](bug-right-ends-during-an-export.md)
- [A repeated `user set` returned while other nodes still accepted the right](bug-right-taken-twice.md)
- [A decision got a 200, and was then revoked for the limit of 10,000](bug-room-after-revoking.md)
- [One flipped bit kept a voter out for a whole term](bug-rotten-accepted-epoch.md)
- [A bookie was called whole, and then collected its live copies](bug-rotten-entry-log.md)
- [A flipped length in its journal kept a bookie down for good](bug-rotten-journal.md)
- [A bad bit in a large row made the epochs fail, with nothing listed as lost](bug-rotten-large-row.md)
- [`serve` took damage at the end of its log for a torn write](bug-rotten-log-end.md)
- [One flipped bit in a follower's log stopped the cluster at its next election](bug-rotten-log-of-a-follower.md)
- [One flipped bit in a voter's log made it lead with a tree of the past](bug-rotten-voter-log.md)
- [One flipped bit in a voter's snapshot outvoted the right voter](bug-rotten-voter-snapshot.md)
- [A salvage gave up what could still be read](bug-salvage-drops-readable-rows.md)
- [A salvage forgot an erasure that was published but never answered](bug-salvage-forgets-unanswered-erasure.md)
- [A salvage put mentions back into entities that they had left, and did not say so](bug-salvage-moves-survivors.md)
- [A salvage dropped the search that its snapshot had left](bug-salvage-of-an-unsettled-epoch.md)
- [A salvage gave up the data of a node that only restarted](bug-salvage-outruns-consent.md)
- [After a salvage or a restore, ids that had been served named other people](bug-salvage-reuses-ids.md)
- [A second salvage revived a decision that had raced the first](bug-salvage-revives-a-late-decision.md)
- [A salvage undid erasures and revocations](bug-salvage-revives-erased.md)
- [A salvage undid decisions and revisions, and reported no loss](bug-salvage-undoes-corrections.md)
- [A salvage gave up nodes that went down after its consent](bug-salvage-with-nobody-gone.md)
- [A salvage gave up a whole segment for its last bytes](bug-salvage-without-a-footer.md)
- [A numbered table was refused after one of its names had been corrected](bug-same-file-after-a-correction.md)
- [A page said "Nothing was saved" of a decision that stood](bug-saved-after-all.md)
- [The users could not be listed with a voter down, unless somebody had listed them before](bug-saved-users-nobody-listed.md)
- [The users could not be listed with a voter down, though their table was on three disks](bug-saved-users-not-listed.md)
- [`search --json` rounded the numbers of unknown fields](bug-search-json-changes-numbers.md)
- [`coref search` mixed two epochs under the heading of one](bug-search-over-epochs.md)
- [A second salvage hid what the first had given up](bug-second-salvage-hides-the-first.md)
- [A frame with sets in it made conflicts when it was sent again](bug-sets-in-a-frame.md)
- [`cluster up` on an existing folder ignored its settings](bug-settings-are-ignored.md)
- [`settled` was said while probes were carried over, and a refit was given up without a word](bug-settled-too-early.md)
- [A flipped length could make a running follower forget an acknowledged write](bug-short-log-of-a-follower.md)
- [A hung shard server was never given up](bug-silent-servers.md)
- [An export replaced a backup by less than a backup](bug-slice-replaces-a-backup.md)
- [A slice that was sent again could lose its audit trail](bug-slice-sent-again-loses-its-trail.md)
- [Slices of two epochs all exited 0, and restored nothing](bug-slices-of-two-epochs.md)
- [Slips of the commands](bug-slips-of-commands.md)
- [Line numbers that drifted, and other slips of tables and limits](bug-slips-of-tables-and-limits.md)
- [An export never ended over a slow link](bug-slow-downlink.md)
- [An upload over a slow link never finished](bug-slow-uplink.md)
- [A worker that started slowly was ended as it registered](bug-slow-worker-is-ended.md)
- [The loss of one small file took `serve` back in time](bug-small-files-of-serve.md)
- [Smaller slips of the commands](bug-small-slips-of-the-commands.md)
- [The smaller part of a split kept the id](bug-smaller-part-keeps-id.md)
- [`serve` could call a sound file corrupt for good](bug-sound-file-called-corrupt.md)
- [A source that arrived during a refit never got its own](bug-source-arrives-during-a-refit.md)
- [A source that arrived while a refit was on trial got none of its own](bug-source-arrives-during-a-trial.md)
- [`resolve --spark` exited 0 with yesterday's output](bug-spark-in-cluster-mode.md)
- [Two Spark jobs with one output folder both exited 0](bug-spark-jobs-at-once.md)
- [Spark's pages asked for the admin token over plain HTTP](bug-spark-pages-in-clear.md)
- [`--spark` replaced a link or a pipe](bug-spark-replaces-a-link.md)
- [On Spark, a file whose name Java cannot decode was left out](bug-spark-skips-a-foreign-name.md)
- [On Spark, `link/../file` meant another file](bug-spark-steps-out-of-a-link.md)
- [Bad mentions spoiled an identifier for good](bug-spoiled-identifier.md)
- [A steady feed ran `serve` out of open files](bug-steady-feed-open-files.md)
- [A company's score went wrong when its stem turned common](bug-stem-turns-common.md)
- [92 bytes from a stranger ended a voter](bug-stranger-ends-voters.md)
- [The limits on connections made users pay for a flood](bug-stranger-evicts-users.md)
- [A stranger could use up Spark's network memory](bug-stranger-fills-spark.md)
- [A stranger could take over ZooKeeper's sessions](bug-stranger-keeps-session.md)
- [A stranger could open ZooKeeper sessions](bug-stranger-opens-session.md)
- [A struct about somebody else lent a row its identifier](bug-struct-lends-its-identifier.md)
- [A Chinese name with its surname set apart was not found by its syllables](bug-surname-set-apart.md)
- [A suspended machine kept its leases on the epoch and the tokens](bug-suspended-machine.md)
- [Nodes that started on each other's disks erased the cluster](bug-swapped-disks.md)
- [A table that the older version had sent gave conflicts when it was sent again](bug-tables-sent-again.md)
- [The fix of `repeat-of-a-replaced-conflict` ranked whole numbers anew](bug-third-body-after-an-upgrade.md)
- [Filings that each named another branch left their company](bug-thousands-of-branches.md)
- [A ticket that was lost with two disks outranked a later revocation](bug-ticket-on-two-disks.md)
- [After an upgrade that was given up, the next one ignored revocations](bug-tickets-after-going-back.md)
- [An upload that stopped kept its connection for four minutes, and not two](bug-timed-out-upload-stays-open.md)
- [Changing the secret did not end personal tokens](bug-tokens-after-new-secret.md)
- [An earlier file of the same name was overlooked while it waited at another node](bug-tomorrows-file-elsewhere.md)
- [Tomorrow's file displaced today's rows](bug-tomorrows-file.md)
- [In Python, a second numbered frame displaced the first](bug-tomorrows-frame.md)
- [After going back, the old version could not read its audit trail](bug-trail-after-going-back.md)
- [A gateway counted a trimmed stream as waiting](bug-trimmed-stream-in-the-backlog.md)
- [`evaluate` took Müller and Möller for one entity](bug-truth-in-another-encoding.md)
- [A second node with another's id stored data that no drain or purge knew of](bug-two-nodes-one-id.md)
- [With three voters, writes were on two disks](bug-two-of-three-disks.md)
- [With two silent nodes, a command gave up before it had tried the others](bug-two-silent-urls.md)
- [Two unloadable bookies of four, or one of three, never started again](bug-unloadable-bookies.md)
- [A salvage that was never published revoked an acknowledged decision](bug-unpublished-salvage-revokes.md)
- [After an upgrade that was given up, the next one reported a loss and never began](bug-upgrade-after-going-back.md)
- [An upgrade moved mentions of a settled snapshot](bug-upgrade-moves-mentions.md)
- [An upgrade still moved a mention of a settled snapshot](bug-upgrade-takes-an-entity-apart.md)
- [`ingest --wait` exited 0 after a salvage had given up its mentions](bug-wait-outlives-salvage.md)
- [A weak secret could be guessed offline, at one HMAC a guess](bug-weak-secret.md)
- [A small corpus of long mentions was refitted at once, and ran out of memory](bug-wide-corpus-refitted-at-once.md)
- [Polars' integers of 128 bits were stored as garbage](bug-wide-integers-of-polars.md)
- [After a restart of all nodes, Spark's workers restarted once more](bug-worker-loses-its-grace.md)
- [A write that was lost before its third disk was confirmed](bug-write-lost-before-its-third-disk.md)
- [A date in a Parquet struct was read in another field's zone](bug-zone-of-a-neighbour.md)
- [A date in a table of fastparquet moved back a day](bug-zone-of-fastparquet.md)
- [Replacing the seeds' machines founded a second cluster](bug-zone-of-the-seeds.md)
