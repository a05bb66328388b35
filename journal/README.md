# The journal

One file for each design decision: the problem and how we knew, the options with their numbers, why
we chose, and what we got wrong. An entry's figures are those of the commit that it names. Where a later
entry has overtaken it, its first lines say so. "The starting design" and "the early trials" are a sketch
and some throwaway prototypes from before this repository.

Older entries use the names of their time; [a table at the end](#former-names) translates them.

## Ten decisions that shape today's design

1. [The model](the-model.md) is a few factors for each entity, fitted without labels. [A generative model](a-generative-model.md) lost to it on real records.
2. [Entities move only along edges that were scored first](moves-and-placement.md), and not at random as in the paper.
3. [An epoch is pure stages over sharded tables](stages-over-tables.md), in [a plan that is a value](plans.md). So the same code runs on threads and on Spark, and any task can be run again.
4. [A large entity is collapsed into a few sub-entities](sealed-sub-entities.md), so that no change costs its size.
5. [A new mention is attached first](attach-first.md), [at the owner that its keys single out](straight-to-the-owner.md), and becomes an entity only if it joins none.
6. [Compound blocking keys](keys-that-survive-crowding.md) keep recall up at a hundred million mentions, and [an idle search](idle-search.md) looks where a day cannot.
7. [Resident workers](resident-workers.md) run the stages and exchange mail directly, and [a lost node costs only a replay of its shards](losing-a-node.md).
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
- [A load does not replace a stranger](strangers-under-one-id.md)
- [Strangers across revisions](strangers-across-revisions.md)
- [Withdrawals](withdrawals.md)
- [Presence](presence.md): whether an id is served is kept apart from which body wins
- [Replacing and dropping a source](replacing-a-source.md)
- [Extracting mentions from documents](extracting-documents.md)
- [The last known wrong answers, and which have no fix](the-last-known-wrong-answers.md)
- [The parties of a filing keep their numbers](parties-of-a-filing.md)
- [A replay keeps an earlier version's verdicts](verdicts-in-a-replay.md)
- [What one run of `ingest` tells another](notes-of-senders.md)
- [What the readers of Senzing and FollowTheMoney do not guess](registers-json.md)
- [The remaining leads on input](leads-on-input.md)
- [The service says whether mentions are in](barriers-and-receipts.md)
- [A log of changed mentions](the-log-of-changed-mentions.md)
- [Handing a data frame to the resolver](frames-as-parquet.md)
- [Two early models, and why neither shipped](two-early-models.md)
- [The model: three factors](the-model.md)
- [Crowds of strangers: evidence that is not independent](crowds-of-strangers.md)
- [Rereading the model](rereading-the-model.md)
- [Long texts, and people who are much named](long-texts.md)
- [Names in prose: much named companies, and short forms](names-in-prose.md)
- [Large false merges: a name counted twice, confidence, and a cautious fit](large-false-merges.md)
- [A generative model, against the patched one](a-generative-model.md)
- [Mixed sources: weights for each](mixed-sources.md)
- [Namesakes with serial numbers](serial-numbers.md)
- [Keys that identify, and dates as a source writes them](keys-that-identify.md)
- [The order of dates belongs to a feed](date-order-by-feed.md)
- [Names that stand for nobody](names-that-stand-for-nobody.md)
- [A number with its issuer, and a number within a number](numbers-and-their-issuers.md)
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
- [Mentions in one document](mentions-in-one-document.md), and [the names of a filing's other parties](names-of-the-other-parties.md) *(not built)*
- [A hard corpus that keeps no state](a-corpus-without-state.md)
- [Making the rivals strong](strong-rivals.md)

**The search**

- [A day's mention goes straight to its owner](straight-to-the-owner.md)
- [Lone mentions travel](lone-mentions-travel.md)
- [Expansions wait in a queue](queued-expansions.md)
- [Expansions within the rounds](expansions-within-the-rounds.md)
- [Attach first](attach-first.md)
- [One epoch settles a day](one-epoch-a-day.md)
- [What a small epoch costs](small-epochs.md)
- [Why a day's mentions joined a giant's smaller piece](pieces-of-a-giant.md)
- [Rejecting candidates without reading them](fewer-offers.md)
- [Offers that seldom gain](offers-that-seldom-gain.md)
- [Days that divide an entity](days-that-divide-an-entity.md)
- [Searching while nothing arrives, and where Metropolis-Hastings beats greedy search](idle-search.md)
- [Pure stages over sharded tables, and an entity's home](stages-over-tables.md)
- [Typed channels: mail that no stage reads fails the pass](typed-channels.md)
- [Digests pin what an epoch computes](digests-of-epochs.md)
- [Sealing a large entity into a few summaries](sealed-sub-entities.md)
- [Taking a sealed entity apart](taking-entities-apart.md)
- [Refitting without stopping](refit-beside-the-epochs.md), and [the model that a load ends with](loading-a-base.md)
- [Loading a base in one epoch](bulk-load.md), and [sorted by name](a-sorted-base.md)
- [Where a first load's time goes, and clients that keep in step](clients-in-step.md)
- [A base of 1,000 parts](a-base-of-1000-parts.md)
- [A hot name in the query index, and fewer bytes for a load](a-faster-load.md)
- [A cheaper refit, and dense nodes](a-cheaper-refit.md)
- [Epochs that cannot succeed](epochs-that-cannot-succeed.md) *(partly overtaken)*
- [A failed epoch was repeated unchanged for ever: memory budgets and the quarantine](quarantine.md)
- [An id that was lost within one epoch](ids-within-an-epoch.md) *(overtaken)*

**Analysts**

- [One way from a name to its candidates](one-way-to-candidates.md)
- [Erasing bodies that are not served](erasing-unserved-bodies.md)
- [Doubt about an id is a snapshot that nobody has half of](doubt-about-ids.md)
- [Sources in answers](sources-in-answers.md)
- [Decisions that hold by construction](decisions.md)
- [Decisions on whole entities](decisions-on-entities.md)
- [One solver for all decisions](one-solver.md)
- [Admitting decisions in one order](admitting-decisions.md)
- [A retired id follows its mentions](retired-ids.md) *(overtaken)*
- [One rule for ids](one-rule-for-ids.md)
- [An oracle for entity ids](an-oracle-for-ids.md)
- [A plain request may not undo a revocation](late-requests-without-a-ticket.md)
- [One reader for each kind of value](one-reader-for-each-value.md)
- [Making and revoking in order, without a clock](ordering-rulings.md)
- [Explanations and reconciliation from the search's own summaries](explanations-and-reconciliation.md)
- [Reconciliation allows for lookalikes](reconciling-strangers.md)
- [Reading a huge entity in bounded memory](reading-huge-entities.md)
- [Wrong answers that a new user met](wrong-answers.md)
- [Pages without a build tool](pages-without-a-build.md)
- [Named users, and an audit trail beside erasure](named-users.md)
- [Tokens that expire, and the right to export](expiry-and-the-right-to-export.md)
- [Stored watchlists](stored-watchlists.md)
- [Ranges of dates](ranges-of-dates.md)
- [A release: an archive, and a wheel with its own Java](release.md)
- [A short manual](the-manual.md)
- [Reading CSV and Parquet](tables-in.md)
- [Tables as people save them, and a profile of each](tables-as-saved.md)
- [Flat JSON is stored as it was sent, and read as attributes](flat-json.md)
- [A feed of changes that rides on the directory](the-feed-of-changes.md)

**Storage**

- [A third copy in the reserve](a-third-copy-in-the-reserve.md)
- [Scattering copies](scattering-copies.md)
- [Room for 256 tables](room-for-tables.md)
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
- [Days in a row](days-in-a-row.md): why some stalled, and how merges are spread
- [A day comes first](a-day-comes-first.md): purges, refits and moves of shards give way to it
- [A directory for the feed of changes](change-directory.md)
- [Deleting blobs while distributors come and go](collection-without-locks.md)
- [Where a node's disk goes](disk.md)
- [Three copies in place of five](three-copies.md)
- [Segments that belong to their shard](replica-store.md)
- [The replica store becomes the only one](only-the-replica-store.md)
- [Two copies of derived tables, and a rebuild in one](two-copies-of-derived-tables.md), with the odds of copy sets
- [Small epochs merge together, and copies pass the page cache](small-epochs-merge-together.md)
- [Room: mentions first](room.md), and [room for a rebuild](room-for-a-rebuild.md)
- [Patches: write what changed in a row](patches.md)
- [Fewer bytes a day, and no cache](fewer-bytes-a-day.md), and why there are still three copies
- [Searching by name without asking every shard](name-search.md)
- [Ordering any number of results by size](results-by-size.md)
- [A search in one step](search-in-one-step.md) *(overtaken)*
- [A lighter directory, and exact names first](a-lighter-directory.md)
- [Values, filings and pages on one kind of list](values-filings-and-pages.md)
- [Links, paths and relations, worked out on request](links-and-relations.md)
- [Relations in a delta](relations-in-a-delta.md)
- [Screening: finding aliases without a new table](screening-aliases.md)
- [Confidence, the review queue, strictness and learning from answers](confidence.md)
- [Evaluating by a user's own labels](evaluating-own-labels.md)
- [Text: more keys, many namesakes, and inflected names](namesakes-and-endings.md)
- [Trying a tuning on a sample](trying-a-tuning.md)

**The promises**

- [Whole epochs](whole-epochs.md): passes by id or filing, and a count before each publish
- [Long work keeps its finished steps](checkpoints.md)
- [Where the end of the log is kept](cutting-the-log.md)
- [A backup has one root](backup-catalog.md)
- [Backups outlast a purge that nobody requested](backups-outlast-a-purge.md)
- [A backup goes on in a branch](branches-of-a-backup.md)
- [After an interrupted publish, two of three voters may have no epoch to serve](no-safe-epoch-on-two-disks.md)
- [A restore gives what was there, or refuses](exact-restores.md)
- [A newcomer follows, and does not observe](newcomers-follow.md)
- [One budget for the memory of requests](memory-of-requests.md)
- [Three log writers, and one transaction for a mark](log-writers.md)
- [One commit for all streams, and paced logged reads](one-commit-for-all-streams.md)
- [Watching the members of a large cluster](watching-the-members.md)
- [Reading the newest epoch](reading-the-newest-epoch.md)
- [A voter that may have an old disk](voters-with-old-disks.md), and a model that broke five of our rules
- [Of three votes, none moves unasked](no-vote-moves-unasked.md)
- [A quorum under a crowd](a-quorum-under-a-crowd.md)
- [Constants at the full size](constants-at-full-size.md)
- [When every copy of a ledger is lost](lost-ledgers.md)
- [Zones](zones.md)
- [Voters that are new, or wrong](voters-that-are-new-or-wrong.md)
- [Where the seconds went when a node was lost](losing-a-leader-quickly.md)
- [Passing the distributor's post on](handing-over.md)
- [Reading from nodes that may be stale, paused or gone](reading-shards-that-may-be-wrong.md)
- [Saying no to a feed, and knowing when it is in](backpressure-and-waiting.md)
- [Sending a day: the client, the wait, and 500 streams](sending-a-day.md)

**Epochs on many nodes**

- [A plan is a value](plans.md), and [a feed has a short one](short-epochs.md)
- [The idle core](the-idle-core.md): reading a day while it arrives, and computing at barriers
- [The bytes of a day](bytes-of-a-day.md), and segments that are written in the waits
- [The price of a replay](the-price-of-a-replay.md)
- [A quicker takeover](a-quicker-takeover.md)
- [Deleting lending, and the cluster's cache of replies](deleting-what-does-not-pay.md)
- [A dozen real nodes, as their users run them](a-dozen-real-nodes.md)
- [A feed's pauses and files, and a day's late requests](a-feed-and-late-requests.md)
- [A feed on cold pages, and the waits around a day](a-feed-on-cold-pages.md)
- [A feed on 160 nodes](a-feed-on-160-nodes.md)
- [Idle work yields](idle-work-yields.md)
- [A successor continues the attempt](continuing-an-attempt.md)
- [Losing a node, and taking it back](losing-a-node.md)
- [Slow is a fault](slow-is-a-fault.md)
- [Lending a task while it runs](lending-a-running-task.md) *(overtaken)*, and [the last node of 160](the-last-node.md)
- [A large run that loses machines](lost-machines-in-a-run.md)
- [The distributor runs its own resident workers](resident-workers.md), and [both engines on real machines](engines-on-real-machines.md); [the full size](the-full-size.md), and [its heaviest tasks](the-heaviest-task.md); [a second attempt](three-billion.md)
- [Preparing for a thousand workers](a-thousand-workers.md)
- [Spark leaves the service](spark-leaves-the-service.md)
- [Reads are confirmed by registers](reads-from-registers.md)
- [The service on a stock Spark, and what that costs](stock-spark.md)
- [What a Spark stage costs, and light mail through the driver](cheaper-stages.md)
- [Warm workers, the first day, and queries first](warm-workers.md)
- [Starting quickly](starting-quickly.md)
- [What a query waits for, and what a first day costs](what-a-query-waits-for.md)
- [A day under one node's fault](a-day-under-faults.md)
- [Stragglers among resident workers](stragglers.md) *(partly overtaken)*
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

- [Where the time goes, stage by stage, on real machines](where-the-time-goes.md)
- [Parcels, fewer calls, and loans in pieces](parcels.md)
- [Reading a mention once](reading-a-mention-once.md)
- [Smaller profiles and patches, and why a third of the bytes did not go](smaller-profiles-and-patches.md)
- [Prefetching a day's tables, and what a node writes](resident-tables.md)
- [Cheaper queries: spellings, relays, similar names and screening](cheaper-queries.md)
- [What a query waits for in a large cluster: its relay](waiting-for-a-relay.md)
- [The cost of a score](the-cost-of-a-score.md)
- [Less work in a day's stages](less-work-in-a-day.md)
- [Cold code in a day, and what a warm one costs](cold-code-in-a-day.md)
- [The cost of a query](the-cost-of-a-query.md)
- [Queries beside the catch-up](queries-beside-the-catch-up.md)
- [What a query costs on small virtual machines: packets](packets-for-each-query.md) *(partly overtaken)*
- [Queries and epochs on one core](sharing-a-core.md) *(partly overtaken)*
- [The tuning for queries, at ten a second for each node](queries-at-the-real-rate.md)
- [Ten queries a second, on a core that does other things](queries-on-cold-cores.md)
- [Refusing in time](refusing-in-time.md)
- [Memory for the shards](memory-for-the-shards.md)

**Testing and measuring**

- [Names and layout; libraries in place of our own parser and caches](names-and-layout.md)
- [The order of the modules; four libraries weighed; large classes split](the-order-of-the-modules.md)
- [Tests side by side](tests-side-by-side.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [An epoch that one can read: maintenance tasks, passes, and the refit as a table](readable-epoch.md)
- [Planted bugs and mutation testing](mutation-testing.md)
- [An outside check of the promises](an-outside-check.md)
- [The checks of release 0.1.0](checks-of-0.1.0.md), [of 0.2.0](checks-of-0.2.0.md), [of 0.3.0](checks-of-0.3.0.md) and [of 0.4.0](checks-of-0.4.0.md)
- [The cases outside CI, on a new seed](cases-on-a-new-seed.md)
- [A review of the tests that were changed or loosened](review-of-changed-tests.md)
- [A review of the tests that were changed for 0.4.0](review-of-changed-tests-0.4.0.md)
- [Review of the tests that were changed for 0.5.0](review-of-changed-tests-0.5.0.md)
- [The promise check of 0.5.0](checks-of-0.5.0.md)
- [What the fixes of 0.5.0 cost the main job](cost-of-0.5.0.md)
- [The cases outside the tests, and the data and guides of earlier releases](cases-and-earlier-releases.md)
- [Fuzzing that luck cannot fail](fuzzing.md)
- [Measuring the main job without flattering it](measuring-the-main-job.md)
- [Earlier runs of the main job](earlier-runs-of-the-main-job.md)
- [What 0.4.0 costs the main job](cost-of-0.4.0.md)
- [What sources, relations, links and watchlists cost a day](cost-of-features.md)

**Input**

- [Sources, and which load of a table wins](sources-and-loads.md)

## Bugs

Each mended bug has an entry in [`bugs/`](bugs/README.md), sorted by theme.

## Former names

Older entries, and a few names in stored files and reports, use these.

| then | now |
| --- | --- |
| Read, Admit, Dispatch, Route, Gather | `ReadMentionsStage`, `AdmitMentionsStage`, `SummarizeMentionsStage`, `RouteMentionsStage`, `InitialClusteringStage` |
| Probe, Offer, Score, Place, Own | `BlockingStage`, `SelectCandidatesStage`, `ScoreCandidatesStage`, `FormSuperEntitiesStage`, `SampleSuperEntitiesStage` |
| Report, Index | `EmitIndexDeltasStage`, `UpdateQueryIndexStage` |
| key index, holder, offer | blocking index, member of a block, scored pair |
| part, sealed, unsealed, giant | unit, collapsed, expanded, very large entity |
| host, visitor, newcomer, restless | center, satellite, new mention, unsettled |
| ruling, verdict, docket, tie, circle | decision event, decision state, decision store, constraint, must-link component |
| trait or slot, circumstances, clan, rarity, slip | single-valued field, multi-valued fields, surname block, IDF, typo |
| mail, tally | a stage's messages, its counters |
