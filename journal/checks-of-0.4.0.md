# The checks of release 0.4.0

[The checker](../tests/checker/README.md) ran on 10 January 2027, apart from the work on the product. Each run had five nodes on one machine of 32 cores, at a load of 45 to 190, so no speed was judged (`--stall 0`).

**No acknowledged data was lost, and no answer was found to be wrong.** All three upgrades raised alarms, which [are explained below](#the-false-alarms). For four ids that explanation is an inference.
The runtime and the read path changed after these runs, and [were checked again](#after-the-changes-to-the-runtime-and-the-read-path), and [once more](#after-two-copies-parcels-links-and-watchlists). [The last check](#the-last-check) is of the release's final code.

| commit | seed | what | faults | requests | mentions acknowledged | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| before the last fixes | 8400 | withdrawals, on delayed links | 5 | 5,337 + 6,566 | 3,801 | all 29 groups held |
| before the last fixes | 8410 | an upgrade from 0.3.0 | 5 | 10,901 | 25,679 | `whole` 727 and `entity-ids` 4 false alarms |
| `7117064eb` | 8431 | many faults, on delayed links | 20 | 71,584 + 6,658 | 36,409 | all 29 held |
| `7117064eb` | 8432 | an upgrade, a purge of a backup, a restore | 7 | 20,327 | 32,203 | 28 held; `entity-ids` 7 false alarms, of one id |
| `0bbbf3a27` | 8433 | a short run on the final code | 9 | 18,343 + 7,549 | 10,154 | all 29 held |
| `0bbbf3a27` | 8434 | an upgrade on the final code | 4 | 10,940 | 26,098 | 28 held; `entity-ids` 3 alarms, false by inference |

The second number counts the requests of the clients that withdraw. Another run, seed 8420, was stopped after two faults to make way for 8431, and was not judged. No run was repeated.

The groups are `durable`, `whole`, `forward`, `exact`, `fresh`, `progress`, `available`, `voters`, `decisions`, `erasure`, `users`, `explanations`, `changes`, `conflicts`, `loads`, `withdrawals`, `retention`, `entity-ids`, `search`, `shown`, `resolution`, `quarantine`, `salvage`, `restore`, `status`, `api`, `overload`, `security` and `checker`.
No run had a quarantine, a salvage or an overload, so those three verdicts say nothing.

## The runs

These have `--nodes 5 --stall 0 --timeout 600 --follow-every 2`, and end their clients' part with `lose-all-segments`. 8431 and 8433 also have `--mentions 60 --queries 60 --loads 2 --entity-analysts 2 --inspect-every 10`.

- **8431:** `--base 5000 --export-every 240 --kinds kill-node-of-distributor,pause-node-of-zookeeper-leader,split,deposed-distributor-before-publishing,power-loss-on-all,empty-disk,old-disk,backup-under-kills,purge-and-kill-distributor,lossy-node,deposed-distributor-mid-round,pause-executor,kill-bookie,withdrawals-under-faults`.
  `wirefilter -d 3+2 -N` delayed the links of two nodes throughout, for clients too, and let packets pass each other. The checker has no option for that. The lossy node lost 20% of its packets.
- **8432:** `--base 20000 --backlog 10000 --export-every 3600 --old-coref OLD/coref --kinds upgrade-under-kills,backup-and-purge,restore-last-backup`, where OLD is `1622d81b`.
- **8433:** `--base 3000 --export-every 3600 --kinds deposed-distributor-after-publishing,split,power-loss-on-all,empty-disk,withdrawals-under-faults`.
- **8434:** as 8432, with only `upgrade-under-kills`. It was run because the upgrade of ids had changed since.

## The new mechanisms

| | 8431 | 8433 |
| --- | --- | --- |
| answers of 300 | 21 | 12 |
| decisions and revocations that were repeated with the ticket of a 409 | 76 | 23 |
| withdrawals acknowledged, late tries included | 340 | 449 |
| one-line filings acknowledged, late tries included | 763 | 956 |
| erasures of a filing's party | 43 | 51 |
| comparisons of those with look-ups and the feed, all equal | 4,244 | 5,424 |

The feed of 8431 had 16 entries `ambiguous`, 37 `restored` and 86 `redirected`.

No client of the checker had withdrawn a mention or corrected a one-line filing. Its judges let only an erasure take a mention away, and teaching all of them would have made them laxer. So `withdrawals-under-faults` has its own clients, and comes after the others have stopped. The price is that the oracle for ids never sees a withdrawal under faults.
To see that its judge can fail, its requests to a `serve` were spoiled in three ways. It flagged 10 comparisons with a fifth of the withdrawals dropped, 2 with their tickets removed, and 727 with parties numbered by their place. Unspoiled, it flagged none of 880.

## For how long queries failed

**In the upgrade, look-ups and searches were not answered for 58 s** (8434), for 54 s in 8432, and for 40 s in 8410, with about 21,000 mentions. That includes two starts of all nodes and a kill of every distributor, so it is no figure for a plain upgrade. Ingest paused twice, for 7 to 12 s each. An upgrade of millions of mentions was not measured.

In the splits, 17 of 1,456 and 23 of 1,321 queries failed on the larger side. All came within about 5 s of the cut, and asked for a shard with both servers on the smaller side, which is P90's exception. The one failure that 8431 counts for the paused leader also belongs to the split that followed. No other fault failed a query at a node that it had spared.

## The false alarms

1. **An old epoch's `export_format` goes from 6 to 7** with the upgrade, since it says how the service would export it now. `figures_never_change` now lets that one field differ between versions, and not within one.
2. **An id that 0.3.0 had retired answers 404, where its feed had led on.** In 8410 the id had named one mention, which was then revised to a stranger and joined her entity. So 0.3.0 opened somebody else, and the 404 is what api.md promises. The changelog had named only the 300.
   The judge now excuses such a 404 if every mention that a stream showed under the id had been sent with another name before the upgrade.
3. **The same, where no stream showed the id.** In 8432 it had one mention, and was merged in epoch 3. Only epochs 1 and 4 were streamed. Between them its successor gained just one mention, which had been revised from "Anvos Garzépe" to "Garfi Fiholber". So that 404 is right too, by inference from the record.
   In 8434 three ids of one mention each were merged in epoch 2, and epoch 3 was the first that was streamed. Each successor has exactly one mention that was revised from a stranger shortly before. That fits, but does not prove that the id had named this mention.
   **The checker still flags this,** and a run with `--old-coref` can exit with 1 for it. It would also flag such an id's 300. Streaming every epoch before the upgrade would let it judge both, as [a later check](#the-upgrade-with-every-epoch-streamed) did.

## Not judged

- Of [the new promises](../tests/checker/PROMISES.md#withdrawals-corrections-and-saved-ids): P299, P300, and P304 to P310. So not that backups outlast an automatic purge, nor branches, nor the connections' timeouts. For strangers across revisions, only that a listed conflict is real, and not that each stranger is listed. For typed channels, only that the snapshots were whole and verified. Of P301, not the 409 of a decision on an ambiguous id. Of P303, only the ids and epochs that were streamed.
- Withdrawals together with decisions, loads, entity ids, a purge, a backup, a restore or an upgrade. A filing whose parties are misspelt, are namesakes, or have ids of their own. Two clients that correct one filing at once.
- On `0bbbf3a27`: backups, restores, purges, old disks and delayed links. Those ran only on `7117064eb`, from which 67 files differ, among them some for filings, salvage and the readers.
- Upgrades from before 0.3.0, and of a `serve` folder, an export or a backup.
- Salvage, growth, drains, splits of shards, zones, full disks, wrong clocks, overload, Kafka, S3, Python and the pages.
- Delays of more than a few milliseconds, more than 37,000 mentions, real machines, and all times.

## After the changes to the runtime and the read path

This check covers `29847a040` to `e32ed520a`, and was made by somebody who wrote none of that. The machine's load was 60 to 150, so again no speed was judged.

**No acknowledged data was lost, and no answer was found to be wrong. One run broke a promise about slow nodes:** [a hung disk went unnamed](#a-hung-disk-that-was-never-named). That bug has since been mended.

| commit | seed | what | faults | requests | mentions acknowledged | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `d26553ac7` | 9101 | successors, relays, starved and paused workers, bad links | 12 | 72,725 | 163,004 | all 29 held |
| `9e36ae7ec` | 9102 | several of those at once; further clients | 13 | 47,055 + 31,758 | 78,362 | 28 held; `changes` 1 [false alarm](#a-false-alarm-on-watchlists) |
| `9e36ae7ec` | 9103 | an upgrade from 0.3.0; queued expansions | 5 | 25,923 | 36,203 | all 29 held |
| `9e36ae7ec` | 9104 | 64 shards; slow copies, two empty disks, a hung disk | 4 | 45,850 | 26,066 | 28 held; **`status` violated** |
| `c04e54d2e` | 9105 | 64 shards; a purge, a backup and a restore under kills | 7 | 40,517 | 24,525 | all 29 held |
| **`e32ed520a`** | 9106 | successors, late requests, bad links; further clients | 13 | 40,890 + 25,959 | 158,388 | all 29 held |
| **`e32ed520a`** | 9107 | an upgrade from 0.3.0; queued expansions; a split | 6 | 24,843 | 35,926 | all 29 held |

`c04e54d2e` has the same product as `e32ed520a`. The second number counts the further clients' requests. No run had a quarantine, a salvage or an overload, and only 9105 a restore.
No failed run was repeated. 9105 has the faults that 9104 did not reach. A first start of 9106 was stopped before any fault, to make room on the machine.

### The commands

All have `--follow-every 2 --export-every 3600 --stall 0`, and all but 9104 ended their clients' part with `lose-all-segments`. All but the upgrades have `--mentions 60 --queries 60 --loads 2 --entity-analysts 2 --inspect-every 10`.
The kinds in italics were added by a script around the checker, **which is not in the repository.**

| seeds | options |
| --- | --- |
| 9101, 9102, 9106 | `--nodes 6 --shards 8 --backlog 8000 --base 4000 --stream-every 120 --set server-java-options=-Dcoref.relay.reads=0` |
| 9104, 9105 | `--nodes 5 --shards 64 --base 6000 --stream-every 30` |
| 9103, 9107 | `--nodes 5 --base 20000 --backlog 10000 --old-coref OLD/coref`, where OLD is `1622d81b` |

| seed | `--kinds` |
| --- | --- |
| 9101 | `kill-two-distributors-mid-day,pause-node-of-relay,depose-distributor-in-last-stage,starved-tasks-mid-day,cut-node-of-relay,pause-executors-at-any-stage,kill-node-of-distributor-after-last-stage,delayed-link-of-distributor,lossy-link-of-node,split,power-loss-on-all` |
| 9102 | *expansions* (its data queued none), *mixed faults*, *slow copies*, *mixed faults on bad links*, *further clients* |
| 9103, 9107 | `upgrade-under-kills`, *expansions*; and in 9107 `split` |
| 9104 | *slow copies*, `two-empty-disks,hung-disk-of-distributor` |
| 9105 | `purge-and-kill-distributor,backup-under-kills,restore-last-backup` |
| 9106 | `kill-two-distributors-mid-day`, *late requests*, `depose-distributor-in-last-stage,starved-tasks-mid-day`, *mixed faults on bad links*, *further clients* |

| added kind | does |
| --- | --- |
| mixed faults | During days of 16,000, one worker after another is paused for 2 to 4.5 s, bookies and servers for about a second, and the distributor is killed or deposed |
| on bad links | All links between nodes lose 2% of their packets, and those of two nodes delay them by 10 ± 8 ms |
| slow copies | One node's bookie and server after another are paused for 0.4 to 1.5 s. Meanwhile all nodes lose power |
| late requests | 1,500 mentions follow as soon as a day of 11,000 is taken up. Once they are taken up too, the distributor is killed; and the next time a worker is paused |
| expansions | An entity of over 2,000 gets mentions that contradict it. The epoch of the lull then meets new mentions, or a kill. Both struck within it in 9103, and neither in 9107 |
| further clients | They run while the relay is paused again and again, cut off with another node, delayed by 300 ms, and deaf to three nodes; on links that lose 3%; and with the distributor's node paused, and that of ZooKeeper's leader killed |

### What was promised, and what the record showed

The counts are of 9101, 9102 and 9106 together.

| promise | evidence |
| --- | --- |
| The five promises hold when a successor continues an attempt (P330) | 14 were continued, with up to 59 stages. Two had late readings, and in two the first successor was killed too |
| and when a silent worker is replaced, and returns (P331) | 10 returned to their shards |
| and when a task runs twice | 77 running tasks were overtaken. No two runs differed |
| and with late requests, and with short epochs | 3 epochs with a late reading, and 271 short ones. Each run ended settled, and its export verified |
| Promise 3 holds through relays and early reads | The further clients' 49,256 answers never went back an epoch |
| A revoked token or right ends at once, also for a cached reply | After 390 revocations, none of 4,680 requests was answered with data. 4,386 were refused, and the rest got a 503 or no answer |
| No reply has an erased mention's text, from the epoch of its erasure on | 70 marked mentions were erased. 10,859 replies had shown a mark before, and none did after |
| A cached reply is the one that would be made again | 46,947 replies to 15 URLs at all nodes. No URL had two bodies in one epoch, apart from its cursor |
| `wait=true` names the first snapshot that holds the mentions, and their entities | 129 of 136 were answered in time. Each equalled the rows `added` in that epoch's feed, and no node answered 404 afterwards |
| A `--replace` that is cut off withdraws nothing too early, and the next leaves just its file (P310) | 7 were killed, and the source was listed between two commands 4 times. Each of the 10 others that were to end left just its file |

### A hung disk that was never named

In 9104 the distributor's disk was frozen for 300 s. **The status never named the node, and no epoch came for 35 s,** against P332 and P334. No query failed at another node, and ingest there paused for at most 3 s.

A dump of the supervisor's threads shows the cause. Its session with ZooKeeper had expired, and Curator's thread was blocked in logging that, on the frozen disk. So it got no new session for its report. We think that the node's own voter had served the session, since other nodes' sessions expired at that time too.
A successor was elected after 13 s. It gave the node's worker its shards back, since that still answered, and waited for it in the last stage until 31 s after the freeze.

Logs that never block would remove the cause. That was not built, and **no test forces the bug:** `hung-disk-of-distributor` meets it only at times.

**Mended since:** a thread now waits at most 250 ms for its line, and not at all while an earlier one is overdue (`BoundedWaitAppenderTest`). Log4j's asynchronous appender would have lost the last line before each of a dozen halts.
**That was only half of it.** The next run still took 35 s. The node's own voter hung halfway through leaving its leader, and went on saying that it served, so each session chose it again. A voter that has not taken a session is now asked last (`ServingVoterProviderTest`), and the node was named after 4.7 s.

### A late request of a killed replacement

A proxy in front of `serve` held back the requests of a `--replace`, which was then killed. They were delivered after another `--replace` had ended. That was done for a table with and without revisions, for NDJSON, and for filings.
**Late withdrawals changed nothing. A late request of the load added the row that only the killed command had,** in all four. So P310 holds only until such a request arrives, and the next `--replace` should withdraw that row. Nothing is lost, and loading.md said only that what arrives *while it runs* stays. [A fence](replacing-a-source.md#a-late-request-of-a-killed-replacement) has since been built.

### The upgrade, with every epoch streamed

**The 404s of the earlier upgrades are the checker's false alarms,** as far as new runs can show. This time every epoch's assignment and mentions were read, and the checker flagged nothing.
Of 12,598 ids that had been shown, 39 were retired by the end. Each was asked for. 13 opened an entity with a mention that they had named. The other 26 answered 404, and each of those had named one mention, which had since been revised to a stranger. That is what api.md promises.
The checker by itself still streams only some epochs, so it can still raise that alarm.

The first epoch after the upgrade also took in about 2,900 new mentions. In it, 57 of 22,875 and 34 of 22,468 mentions changed their entity's id. All but 6 and 2 of those had been revised, and an epoch before the upgrade moved a few too. An upgrade without writes was not compared.
Searches were not answered for 63 and 58 s, which again includes two starts of all nodes and a kill of every distributor.

In the split of 9107, 28 of 1,472 queries failed on the larger side, all within 3 s of the cut. 26 asked for a shard with both servers on the smaller side, and two had lost their connection to ZooKeeper.

### A false alarm on watchlists

A watchlist listed an id that had neither gained nor lost a mention: it was made after `from`, and was ambiguous by then. changes.md says that such an id is in every answer, and the judge did not know that.
It now requires the entry and its candidates. With that, the record of 9102 passes, and the runs from 9104 on had the new judge.

### Not judged in this check

- Whether a third copy went to a substitute, and which replies came from another node's cache. The record shows neither, though the counter of remembered replies rose when each node was asked a new URL once.
- That `settled` is true only when no work is left. It is true beside queued expansions, as P161 now says. A lull's epoch whose distributor is deposed was not reached.
- On the final commit: a hung disk, a loss of power, empty disks, a lull's epoch under a fault, and a kill after the last stage. Those ran only on the earlier ones.
- Relays that come and go with the load, and more than one relay. Mail over two hops, which needs over 128 nodes.
- `withdrawals-under-faults`, `--replace` in parts, `source drop`, bulk erasure, and searches within sources.
- Upgrades from before 0.3.0, and of a `serve` folder, an export or a backup.
- Salvage, growth, drains, splits of shards, zones, old and full disks, wrong clocks, overload, reordered packets, Kafka, S3, Python and the pages.
- More than six nodes or 165,000 mentions, real machines, and all times.

## After two copies, parcels, links and watchlists

This check covers `01b1a1ec8` to `97f3942d5`, and was made by somebody who wrote none of that. The machine's load was 100 to 140 whenever we looked, so no speed was judged. [The promises](../tests/checker/PROMISES.md#two-copies-links-and-watchlists) are P340 to P353.

**No acknowledged data was lost, no answer was found to be wrong, and the service always healed by itself.** Two upgrades raised alarms about ids. One is the known false alarm. The other showed [something that the changelog had not said](#an-unchanged-entity-got-a-new-id).

| commit | seed | what | faults | requests | mentions acknowledged | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `14367db7e` | 10101 | an upgrade from 0.3.0; an abandoned slice | 5 | 25,427 | 60,529 | 28 held; `entity-ids` 13 alarms, false by inference |
| `14367db7e` | 10102 | two copies: successors, a hung disk, a split, a purge | 9 | 70,995 | 166,959 | all 29 held |
| `14367db7e` | 10103 | two copies: both servers, rebuilds in one copy, switches | 21 | 97,136 | 37,661 | all 29 held |
| `14367db7e` | 10104 | two copies: links and lists | 5 | 4,623 + 8,318 | 4,501 | all 29 held |
| `adfcdbec1` | 10105 | two copies: growth, old and empty disks, a backup and a restore | 13 | 36,769 | 20,567 | all 29 held |
| `298f69939` | 10201 | most of 10103, and 10104 | 23 | 54,434 + 9,835 | 28,366 | all 29 held |
| `298f69939` † | 10202 | mail over two hops, small pieces, third owners, bad links | 8 | 35,197 | 114,977 | all 29 held |
| `298f69939` | 10203 | an upgrade; a successor; withdrawals | 9 | 11,630 + 8,043 | 66,252 | all 29 held |
| `298f69939` † | 10204 | both servers, with a large corpus's wait | 3 | 37,288 | 8,144 | all 29 held |
| `5a7c65266` † | 10205 | a base under kills; the automatic switch; the idle search | 7 | 14,720 | 112,640 | all 29 held |
| **`97f3942d5`** | 10301 | two copies: a successor, both servers, links and lists | 7 | 6,528 + 11,009 | 37,920 | all 29 held |
| **`97f3942d5`** | 10302 | an upgrade; a split; a loss of power | 6 | 13,544 | 12,520 | 28 held; **`entity-ids` violated once** |

The second number counts the further clients' requests. No failed run was repeated. No run had a quarantine, a salvage of the record or an overload.

† With constants changed, so that a small cluster does what a large one would:

- **10202:** `ExchangeSettings(2, 3, 2 << 10, 8 << 10, 2 << 20)`. All mail takes two hops, and a loan's piece has 128 KB.
- **10204:** `RESTART_TIMEOUT` is 240 s.
- **10205:** `DENSE` and `SPARSE` are a hundredth.

### The commands of this check

All have `--follow-every 2 --export-every 3600 --stall 0 --timeout 600`, and 20 to 60 mentions and 15 to 40 queries a second. "Two" is `--set derived-copies=2`, and "old" is `--backlog 10000 --old-coref` with `1622d81b`.

| seed | options | `--kinds` |
| --- | --- | --- |
| 10101 | old, `--nodes 5 --base 20000` | `upgrade-under-kills,idle-interrupted` |
| 10102 | two, relays for reads, `--nodes 6 --shards 8 --base 4000 --backlog 8000` | `cut-distributor-and-plain-node-mid-day,kill-two-distributors-mid-day,two-empty-disks,starved-tasks-mid-day,hung-disk-of-distributor,split,purge-and-power-loss` |
| 10103 | two, `--nodes 5 --shards 8 --base 6000` | `both-servers-*` but the idle one, `one-copy-rebuild-*,switch-*` |
| 10104 | two, `--nodes 6 --shards 8` | `links-and-lists-under-faults` |
| 10105 | two, `--nodes 6 --shards 4 --base 6000` | `double-shards-and-kill-node,grow-and-lose-disks,old-disk,power-loss-and-two-empty-disks,backup-under-kills,restore-last-backup` |
| 10201 | as 10103 | `one-copy-rebuild-*,both-servers-return-mid-rebuild,both-servers-destroyed,switch-*,links-*` |
| 10202 | `--nodes 6 --shards 12 --base 4000 --backlog 8000` | `starved-tasks-mid-day,cut-distributor-and-plain-node-mid-day,pause-executors-at-any-stage,lossy-link-of-node,delayed-link-of-distributor,kill-executor,slow-node` |
| 10203 | old, `--nodes 5 --base 12000 --stream-every 3` | `upgrade-under-kills,kill-node-of-distributor-mid-day,withdrawals-under-faults` |
| 10204 | two, `--nodes 6 --shards 3 --base 4000` | `both-servers-return-mid-rebuild,both-servers-destroyed-while-idle` |
| 10205 | `--nodes 5 --shards 4 --base 80000` | `base-under-kills,idle-kill-node,empty-disk` |
| 10301 | two, `--nodes 5 --shards 8 --base 4000 --backlog 8000` | `cut-node-of-distributor-mid-day,both-servers-cut-briefly,links-*` |
| 10302 | old, `--nodes 5 --base 8000 --stream-every 3` | `upgrade-under-kills,split,power-loss-on-all` |

In 10103 the first form of `one-copy-rebuild-*` left room for two copies, and so missed its moment twice. We deleted more files by hand, and the second time also took room away. The kind now halves the room until the rebuild writes one copy, and 10201 needed no help.

### What the record showed

- **Both servers of a shard.** A rebuild began 52 to 73 s after the loss, and an epoch was 72 to 111 s late. Meanwhile 6 to 21% of the queries failed on five nodes, and ingest paused for at most 8 s. Decisions and erasures got a 503 too, which deploy.md had not said. Those 503s quote Java's exceptions.
- **The wait for a large corpus ends.** The first distributor resigns after 20 s of failures, and its successor begins the wait anew, so we feared that four minutes would never pass. But the successor stays. In 10204 the rebuild began after 275 s, and in an idle service after 251 s.
- **Third owners do not cover the first seconds.** In 10202, 13 of 1,291 queries failed on the larger side, all within 2.1 s of the cut. The third owner had been asked, and was late too. ZooKeeper was not answering then either. In the split of 10302, 16 of 717 failed.
- **Links and lists.** The three runs compared 1,376 pages of links, 559 searches for a path, and 280 each of chains of owners, networks and watchlists' reports. All were right. None of 1,269 long polls went back or returned early, and all 19 late requests of a replacement got a 409.
  To see that these judges can fail, their requests to a `serve` were spoiled. They flagged 34 comparisons with a fifth of the relations dropped, 10 with a fifth of the lists' changes dropped, 4 without `version`, and 7,662 polls without `after`. Unspoiled, they flagged none of 120.

### An unchanged entity got a new id

In 10302 an id of three mentions had named seven for two epochs, because of two decisions. 0.3.0 then left it with its three. In the upgrade's epoch, which also took in waiting decisions, the other four moved. The id became ambiguous, and **its three mentions got a new one.** The feed listed that, and the 300 had the right entity among its candidates.

`serve` shows the same without a fault. With 0.3.0, join an entity of three to two of two, revoke both decisions, and upgrade. The id is kept, also through an unrelated epoch. Then join the two others, and it answers 300.

So the upgrade itself renames nothing. [The rule](../docs/inference.md#ids) asks for a 300 here, and is applied to an inherited id only once one of its former mentions moves. We changed the changelog, and not the product or the judge. **So `unchanged_entities_keep_their_ids` can still flag a run with `--old-coref`,** and no case pins this behaviour.

**Mended since:** the judge was right, and [such an id now stays with its entity](one-rule-for-ids.md#ids-that-the-old-rule-left-with-a-smaller-part).

The 13 alarms of 10101 are 404s of one id, which no stream had shown. It had one mention, and its successor has exactly one that was revised from a stranger. That is [the third false alarm](#the-false-alarms) again, for which the checker [now has the evidence](#the-upgrades-ids-again).

### Not judged this time

- P351 and P352. Links by shared filings, their filters and cursors, hubs, and relations across merges or an erasure. Stored lists across merges, a restore, or the loss of most voters' disks.
- A fault during the *automatic* switch. It came once, in 10205, a minute before the next fault. Faults struck only the switch by the setting. The early switch of an announced base was not reached.
- Whether a kill fell between two pieces of a loan, or which tasks ran side by side. 10202 logged 64 loans, and the record shows no more.
- Repeated losses of the distributor during the four minutes' wait. Each begins it anew.
- Idle work that is abandoned while it writes, and `merges-interrupted`. The two races that are left in a killed `--replace`.
- On the final commit: rebuilds in one copy, switches, two hops, backups and purges. The commits after `298f69939` change commands and the client, and not the service.
- Upgrades with two copies, from before 0.3.0, and of an export or a backup. For how long a large upgrade fails queries.
- Zones, wrong clocks, overload, reordered packets, Kafka, S3, Python and the pages.
- More than seven nodes or 167,000 mentions, real machines, and all times.

## The upgrade's ids, again

Both seeds that had raised alarms were run once more with the same options, after [the fix for ids in use](one-rule-for-ids.md#ids-that-the-old-rule-left-with-a-smaller-part). The author of that fix ran them, and changed the judge.

| seed | faults | requests | verdict |
| --- | --- | --- | --- |
| 10302 | 6 | 11,062 | all 29 held |
| 10101 | 5 | 17,618 | all 29 held |

A seed does not fix the timing, so 10302 need not have met such an id again. The case `inherited-id-leaves-its-entity` always does.

**The alarms about a 404 were false.** The checker now streams the assignment and the mentions of every epoch of the earlier version. In 10101 four retired ids answered 404, 28 times in all. Each had been shown in one epoch, for one mention, which was then revised to a stranger: "Nute Pelogar" became "Ordre Garanil". The records of the earlier runs are gone, so for those it stays an inference.

The judge is stricter than before, but for [one case, since mended](#the-judge-of-a-404-after-an-upgrade). It excused a 404 if the mentions that *some* streams showed had *ever* been sent with two names. Now every epoch before the id's retirement has to be in the record, and each body that the id named needs a higher revision with another name. It still flags a retired id that the upgrade makes ambiguous, or leads to another part. No run has met one.

### An upgrade of three million mentions

0.3.0 loaded a generated base and a day (seed 4817), and searched while idle, to 3,090,000 mentions in 749,939 entities. It ran as `cluster up --nodes 3 --cores 1 --memory 4096`. The nodes were stopped, and this version was started on two copies of their folders in turn. A client asked the nodes for a mention, a search and the newest snapshot, three times a second each. The machine's 32 cores had a load of 80 to 130.

| seconds from `cluster up` | first run | second run, on `07c7bc968` |
| --- | --- | --- |
| no answer until | 41 | 34 |
| look-ups and searches get a 503 until the first new snapshot, at | 211 | 166 |

Both times all mentions were the same bytes afterwards, and each had the same entity id. Of 31,577 retired ids, 470 became ambiguous. Another 7 had parted evenly, and now lead to the other half, whose mentions are all from the base. In the second run two epochs of the idle search and a day followed. They changed 74,355 entities, and renamed none whose mentions stayed the same.

## The last check

This check covers `2cb2c6cc0` to `1da122009`, the release's final code, and was made by somebody who wrote none of that. The machine's load was 70 to 190, so no speed was judged. [The promises](../tests/checker/PROMISES.md#large-clusters-crowded-hosts-and-erased-owners) are P354 to P363.

**On the final commit no acknowledged data was lost, no answer was found to be wrong, and the service always healed by itself.** Five of its six runs passed. In the sixth, [a fault missed its moment](#two-alarms-that-show-no-bug), which the checker counts as a failure.
Before that, three runs met [a deadlock that stopped all epochs](#a-deadlock-of-the-distributor). It is mended.

| commit | seed | what | faults | requests | mentions acknowledged | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `b144669c6` | 11101 | revocations through a relay; a purge; empty disks | 9 | 88,538 | 16,924 | all 29 held |
| `b144669c6` † | 11102 | rows' leaders; crowded hosts; loans | 19 | 84,114 | 147,381 | **deadlock.** `progress` violated, and so `durable` and `exact` could not be shown |
| `b144669c6` † | 11103 | an upgrade; rows' leaders; the idle search | 12 | 31,523 | 58,030 | 28 held; `progress` 1 false alarm |
| `b144669c6` † | 11104 | two copies: takeovers, links, erased owners | 6 | 15,786 + 14,881 | 9,471 | **deadlock,** ended by hand. All 29 held otherwise |
| `b144669c6` † | 11105 | the automatic switch; starved tasks | 5 | 25,510 | 153,517 | **deadlock,** ended by hand. All 29 held otherwise |
| `fa0e9a090` † and the mend | 11106 | loans; successors; paused workers | 8 | 40,785 | 265,817 | all 29 held |
| **`1da122009`** | 11201 | kills, a split, power, empty and old disks, a purge, withdrawals | 13 | 36,598 + 8,018 | 15,571 | all 29 held |
| **`1da122009`** † | 11202 | rows' leaders on bad links; crowded hosts; loans; starved tasks | 16 | 41,093 | 164,184 | 28 held; **`progress` failed,** since no starved task was overtaken |
| **`1da122009`** | 11203 | an upgrade under kills; a backup, a purge and a restore | 7 | 11,130 | 10,767 | all 29 held |
| **`1da122009`** | 11204 | an upgrade that is killed in its recount | 2 | 7,760 | 6,916 | all 29 held |
| **`1da122009`** | 11205 | two copies: revocations through a relay, links, erased owners | 9 | 29,209 + 9,187 | 6,172 | all 29 held |
| **`1da122009`** † | 11207 | rows' leaders; the automatic switch | 10 | 18,697 | 112,248 | all 29 held |

† With [`scaled-down.patch`](../tests/checker/planted/scaled-down.patch). Five or six nodes then form rows of two, all mail that is not light takes two hops, and a loan's piece has 128 KB. A crowded distributor resigns after 5 s, and two copies come a hundred times sooner.

The second number counts the further clients' requests. No run had a quarantine, a salvage of the record or an overload.
Two more runs were stopped, and not judged. 11108 made way for the final commit. In 11107 the first form of `upgrade-killed-in-recount` waited in vain, since the usual decisions had left no id with a smaller part. The kind now makes such ids. No failed run was repeated, though 11106 has the faults that 11102 did not finish.

### The commands of the last check

All have `--follow-every 2 --export-every 3600 --stall 0`, a `--timeout` of 400 or 150, and 30 to 60 mentions a second. "Old" is `--backlog 10000 --old-coref` with `1622d81b`, "days" is `--backlog 8000`, and "relays" is `--set server-java-options=-Dcoref.relay.reads=0` with 150 or 200 queries a second.

| seed | options | `--kinds` |
| --- | --- | --- |
| 11101 | relays, `--nodes 6 --shards 6 --base 4000` | `revocations-*,kill-node-of-relay,deposed-distributor-before-publishing,purge-among-erasures,two-empty-disks` |
| 11102 | days, three copies, `--nodes 6 --shards 12 --base 4000` | `lose-row-leaders,crowded-hosts,lose-row-leaders-on-bad-links,halt-between-pieces,kill-two-distributors-mid-day` |
| 11103 | old, `--nodes 5 --base 12000` | `upgrade-under-kills,lose-row-leaders,idle-interrupted-while-writing` |
| 11104 | days, two copies, `--nodes 6 --shards 8 --base 4000` | `both-servers-destroyed-among-takeovers,links-*` |
| 11105 | days, `--nodes 5 --shards 4 --base 20000 --set idle-search=off` | `automatic-switch,starved-tasks-mid-day,slow-node` |
| 11106 | as 11102 | `halt-between-pieces,kill-two-distributors-mid-day,depose-distributor-in-last-stage,cut-distributor-and-plain-node-mid-day,pause-executors-at-any-stage,slow-node-of-distributor` |
| 11201 | `--nodes 5 --loads 2 --entity-analysts 2 --inspect-every 10` | `kill-node-of-distributor,pause-node-of-zookeeper-leader,split,deposed-distributor-before-publishing,power-loss-on-all,two-empty-disks,old-disk,purge-and-kill-distributor,withdrawals-under-faults` |
| 11202 | days, three copies, `--nodes 6 --shards 6` | `lose-row-leaders-on-bad-links,crowded-hosts,halt-between-pieces,starved-tasks-mid-day` |
| 11203 | old, `--nodes 5 --base 8000` | `upgrade-under-kills,backup-and-purge,restore-last-backup` |
| 11204 | old, `--nodes 5 --base 5000` | `upgrade-killed-in-recount` |
| 11205 | relays, two copies, `--nodes 6 --shards 6` | `revocations-*,links-*` |
| 11207 | as 11105, with `--base 10000` | `lose-row-leaders,automatic-switch` |

### A deadlock of the distributor

The epochs' thread held the lock of the nodes' speeds while it asked the registry for a name. A heartbeat's answer took the two locks in the other order. In 11105 that needed no fault, on five nodes. It also struck a run on 500 real nodes.
**No epoch came for as long as we waited, and no successor took over,** since other threads kept the process's session. Ingest and queries went on.

`a5ba579fc` removes the cause, and none of the seven judged runs with that mend met it. Since `de0ce6163` a deadlocked distributor also ends itself.
To see that, we took the mend out of the final commit, and had the first holder of the lock sleep for 2 s (seed 11206, four nodes). The distributor exited 8 s after its last stage, and logged the threads. A successor was elected within a second, and continued the epoch. All 29 groups held.

### What the last check's records showed

- **Rows' leaders** were struck 35 times in a feed's epochs: 14 times on the final commit, and 14 times on links that lost, delayed and reordered packets. No log shows mail that was missing, or two runs of a task that differed. The checker takes the node that gets the most bytes from the distributor for a leader.
- **Loans.** In each of three runs, one worker died as it sent a further piece, and one as it received one. The days were published, except in 11102, whose distributor deadlocked two seconds later.
- **Crowded hosts.** All six distributors resigned. Four of them were then killed or paused.
- **Revocations.** After 110 of them in 11101 and 11205, none of 3,403 requests with such a token was answered with data. 3,198 were refused, and the rest got a 503 or no answer. No epoch went back.
- **Erased owners.** In 11205, 34 were erased. None was shown afterwards, and all 170 readings of `has_unknown_owner` were right.
- **The recount of an upgrade** was struck three times in a row. No entity with the same mentions got another id.
- **Takeovers during the wait for both servers.** After three of them, the others answered every kind of query within 125 s of the loss. Each takeover still begins the wait anew.
- **Queries that failed at other nodes.** In the split, 21 of 1,338 did. Nearly all asked for a shard with both servers on the smaller side, in the first 3 s, and four did so 15 s after the cut. In 11102 two requests for an older snapshot lost their connection to ZooKeeper, as one node became deaf.

### Two alarms that show no bug

We changed neither check, so both can come again.

1. **11202:** `starved-tasks-mid-day` requires that a running task is overtaken in one of four days. With one shard for each node, and after the earlier faults, three nodes ran nearly all tasks. Twice the starved node was not among them, and twice it left the pass as slow, after 4 to 6 s. Each day was published within 15 s, and the export verified. The run then skipped `lose-all-segments`. Seven tasks had been overtaken earlier in it.
2. **11103:** `idle-*` allow no epoch once the idle search has converged. One came 50 s after the last write, with the same mentions, entities and score. That is when an idle service [merges its segments](merges-between-days.md), which P236 allows. The log does not name that job, so this is an inference.

### The judge of a 404 after an upgrade

Its new form asks for more evidence than the old one, **but it was laxer in one case.** It took the id's last *listed* entry for its newest, and redirects are listed before merges. So it excused a 404 of an id that the feed had redirected since the upgrade. A new unit test passes with the old judge, and failed with the new one. It now looks at all entries. The upgrades above were judged with that.

### Not judged in the last check

- **Rows on the real build,** which needs 25 nodes. So neither its sizes for light mail and loans, nor rows of more than two, nor more than one leaf.
- P355, P357, P360, P361 and P363. Slow nodes left passes, but we did not judge who is listed, who relays, or when one is tried again. Nor that steal time really moved a shard.
- Whether a lent task also ran on its lender, and whether a fault fell between a server's load and the count of the copies. The record shows neither.
- **A distributor whose loop is stuck for another reason than a cycle of locks.** Nothing that we know of would replace it. Nor a deadlock in another process.
- Idle work that is abandoned while it writes: the new mentions came too late, and the slice was published first. `merges-interrupted`. Takeovers during a large corpus's wait of four minutes.
- On the final commit: a hung disk, a day whose distributor is killed, and takeovers during the wait.
- More than one relay for reads. A retired id that the upgrade makes ambiguous, which the checker would still flag.
- P351 and P352. Upgrades with two copies, from before 0.3.0, and of an export or a backup.
- Salvage, growth, drains, zones, full disks, wrong clocks, overload, Kafka, S3, Python and the pages.
- More than six nodes or 266,000 mentions, real machines, and all times.
