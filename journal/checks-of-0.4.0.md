# The checks of release 0.4.0

[The checker](../tests/checker/README.md) ran on 10 January 2027, apart from the work on the product. Each run had five nodes on one machine of 32 cores, at a load of 45 to 190, so no speed was judged (`--stall 0`).

**No acknowledged data was lost, and no answer was found to be wrong.** All three upgrades raised alarms, which [are explained below](#the-false-alarms). For four ids that explanation is an inference.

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
   **The checker still flags this,** and a run with `--old-coref` can exit with 1 for it. It would also flag such an id's 300. Streaming every epoch before the upgrade would let it judge both.

## Not judged

- Of [the new promises](../tests/checker/PROMISES.md#withdrawals-corrections-and-saved-ids): P299, P300, and P304 to P310. So not that backups outlast an automatic purge, nor branches, nor the connections' timeouts. For strangers across revisions, only that a listed conflict is real, and not that each stranger is listed. For typed channels, only that the snapshots were whole and verified. Of P301, not the 409 of a decision on an ambiguous id. Of P303, only the ids and epochs that were streamed.
- Withdrawals together with decisions, loads, entity ids, a purge, a backup, a restore or an upgrade. A filing whose parties are misspelt, are namesakes, or have ids of their own. Two clients that correct one filing at once.
- On `0bbbf3a27`: backups, restores, purges, old disks and delayed links. Those ran only on `7117064eb`, from which 67 files differ, among them some for filings, salvage and the readers.
- Upgrades from before 0.3.0, and of a `serve` folder, an export or a backup.
- Salvage, growth, drains, splits of shards, zones, full disks, wrong clocks, overload, Kafka, S3, Python and the pages.
- Delays of more than a few milliseconds, more than 37,000 mentions, real machines, and all times.
