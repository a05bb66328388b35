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

- [Two early models, and why neither shipped](two-early-models.md)
- [The model: three factors](the-model.md)
- [Rereading the model](rereading-the-model.md)
- [Long texts, and people who are much named](long-texts.md)
- [A generative model, against the patched one](a-generative-model.md)
- [Mixed sources: weights for each](mixed-sources.md)
- [Namesakes with serial numbers](serial-numbers.md)
- [Recall in a vast corpus](recall-in-a-vast-corpus.md) *(partly overtaken)*
- [Keys that survive crowding](keys-that-survive-crowding.md)
- [One fact in two forms](one-fact-in-two-forms.md)
- [Names on real records: long company names, short common names, aliases and dates](names-on-real-records.md)
- [Counting words over the whole corpus](counting-the-whole-corpus.md)
- [What the model loses at scale, and aliases from a sample by person](aliases-from-a-sample-by-person.md)
- [Values that turn common, and sources that come late](values-that-turn-common.md)
- [Mentions in one document](mentions-in-one-document.md)
- [A hard corpus that keeps no state](a-corpus-without-state.md)
- [Making the rivals strong](strong-rivals.md)

**The search**

- [Attach first](attach-first.md)
- [Rejecting candidates without reading them](fewer-offers.md)
- [Searching while nothing arrives, and where Metropolis-Hastings beats greedy search](idle-search.md)
- [Pure stages over sharded tables, and an entity's home](stages-over-tables.md)
- [Sealing a large entity into a few summaries](sealed-sub-entities.md)
- [Taking a sealed entity apart](taking-entities-apart.md)
- [Refitting without stopping](refit-beside-the-epochs.md), and [the model that a load ends with](loading-a-base.md)
- [Loading a base in one epoch](bulk-load.md)
- [Epochs that cannot succeed](epochs-that-cannot-succeed.md) *(partly overtaken)*
- [A failed epoch was repeated unchanged for ever: memory budgets and the quarantine](quarantine.md)
- [An id that was lost within one epoch](ids-within-an-epoch.md)

**Analysts**

- [Decisions that hold by construction](decisions.md)
- [Making and revoking in order, without a clock](ordering-rulings.md)
- [Explanations and reconciliation from the search's own summaries](explanations-and-reconciliation.md)
- [Reading a huge entity in bounded memory](reading-huge-entities.md)
- [Wrong answers that a new user met](wrong-answers.md)
- [Pages without a build tool](pages-without-a-build.md)
- [Named users, and an audit trail beside erasure](named-users.md)
- [A release: an archive, and a wheel with its own Java](release.md)
- [Reading CSV and Parquet](tables-in.md)
- [A feed of changes that rides on the directory](the-feed-of-changes.md)

**Storage**

- [Segment files, against RocksDB's and Lucene's](segment-format.md)
- [Reading segments by position, not through a mapping](reading-by-position.md)
- [One rebuild for upgrades, restores and lost segments](one-rebuild.md)
- [Erasure: a tombstone, and a purge that is the one rebuild](erasure.md)
- [Compaction](compaction.md)
- [Deleting blobs while distributors come and go](collection-without-locks.md)
- [Where a node's disk goes](disk.md)
- [Three copies in place of five](three-copies.md)
- [Room: mentions first](room.md)
- [Patches: write what changed in a row](patches.md)
- [Fewer bytes a day, and no cache](fewer-bytes-a-day.md), and why there are still three copies
- [Searching by name without asking every shard](name-search.md)
- [A search in one step](search-in-one-step.md) *(overtaken)*
- [A lighter directory, and exact names first](a-lighter-directory.md)

**The promises**

- [Where the end of the log is kept](cutting-the-log.md)
- [Reading the newest epoch](reading-the-newest-epoch.md)
- [A voter that may have an old disk](voters-with-old-disks.md), and a model that broke five of our rules
- [When every copy of a ledger is lost](lost-ledgers.md)
- [Zones](zones.md)
- [Voters that are new, or wrong](voters-that-are-new-or-wrong.md)
- [Where the seconds went when a node was lost](losing-a-leader-quickly.md)
- [Reading from nodes that may be stale, paused or gone](reading-shards-that-may-be-wrong.md)
- [Saying no to a feed, and knowing when it is in](backpressure-and-waiting.md)

**Epochs on many nodes**

- [The service on a stock Spark, and what that costs](stock-spark.md)
- [What a Spark stage costs, and light mail through the driver](cheaper-stages.md)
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
- [The cluster's health in `/metrics`, and alerts on it](alerts.md)
- [Climbing the ladder](climbing-the-ladder.md)

**Speed**

- [The cost of a score](the-cost-of-a-score.md)
- [The cost of a query](the-cost-of-a-query.md)
- [Queries beside the catch-up](queries-beside-the-catch-up.md)
- [What a query costs on small virtual machines: packets](packets-for-each-query.md) *(partly overtaken)*
- [Queries and epochs on one core](sharing-a-core.md) *(partly overtaken)*
- [The tuning for queries, at ten a second for each node](queries-at-the-real-rate.md)
- [Refusing in time](refusing-in-time.md)
- [Memory for the shards](memory-for-the-shards.md)

**Testing and measuring**

- [Names and layout; libraries in place of our own parser and caches](names-and-layout.md)
- [Planted bugs and mutation testing](mutation-testing.md)
- [An outside check of the promises](an-outside-check.md)
- [Fuzzing that luck cannot fail](fuzzing.md)
- [Measuring the main job without flattering it](measuring-the-main-job.md)
