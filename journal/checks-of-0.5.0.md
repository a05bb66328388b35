# The promise check of 0.5.0

A tester who wrote none of this release's changes recorded what clients sent and got back while five nodes failed under load, and judged that record against the promises.

**Verdict on 511b86402: the run broke none of the 80 checks, but one promise is broken all the same.** A rival body can go unserved and unreported (P25). An earlier run met that, and a case shows it on this commit.

## The runs

| run | commit | faults | requests | acknowledged writes | snapshots | judgements | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | a96f422e3 | 13 | 71,989 | 2,785 | 98 | 288,190 | P25, P175 |
| 2 | 251aa861d | 8 | 74,123 | 7,336 | 361 | 400,867 | P25, P175 |
| 3 | 511b86402 | 9 | 60,780 | 6,059 | 135 | 333,223 | none |

Each node had its own processes, network and disk, on one machine of 32 cores with a load of 100 to 240. Runs 2 and 3 had the default copies, voters, shards and `--lost-after`. Snapshots were kept for 150 s, TLS was off, and the JVMs ran without the optimizing compiler. Run 1 had five shards and `backlog=8`.

Every snapshot was copied, and answers were computed again from the snapshot that they named. Each key had one writer, so its promised states had a known order. Old requests were sent again late. The judge caught all of 15 errors that were planted in the records of runs 1 and 3.

The checks cover durability and freshness, whole snapshots, epochs that only go forward, barriers, revisions, loads, withdrawals, `--replace`, filings, erasure and purge, decisions, entity ids, the feeds, watchlists, search, links, tokens, the audit trail and `verify`.

## What was found

Neither bug needs a fault. Each repeats on `serve`, and holds with its trigger left out.

- **A rival that followed a mention's return was dropped in silence (P25).** A withdrawn mention is sent again with a ticket, and then another body of that revision without one, in the same epoch. The second was filed as superseded, and no conflict was listed. 222a28bea mends that if the withdrawal was in an earlier epoch (`rival-after-a-return-is-dropped-in-silence`). **It still fails if the withdrawal is in that epoch too** (`rival-after-a-quick-return-is-dropped-in-silence`, 10 of 10 ids).
- **The feed omitted an erasure (P175)** if a withdrawn mention was sent again in the epoch that erased it. 222a28bea mends it (`feed-omits-the-erasure-of-a-returning-mention`). It showed in 15 epochs of runs 1 and 2, not each of which was traced, and in none of run 3.

In run 3, 82 parties of corrected filings were withheld. Each was new, its line lacked an erased party, and a conflict without text reported it.

## Recovery

Each fault below lasted 70 s. Queries are those at the other nodes, and were not retried.

| run | fault | queries that failed | longest pause of ingest | longest time between epochs |
| --- | --- | --- | --- | --- |
| 2 | One node is paused | 0 of 3,543 | 2 s | 8 s |
| 2 | The node of both leaders loses power | 0 of 5,181 | 2 s | 8 s |
| 3 | The node of both leaders is cut off | 0 of 4,595 | 6 s | 12 s |
| 2 | Two nodes, with both leaders, lose power (twice) | 0 of 9,514 | 1 s | 15 s |
| 2 | Two other nodes are paused | 0 of 2,352 | 7 s | 14 s |
| 3 | Two nodes, with both leaders, are cut off (twice) | 2 of 7,738, in the first 3 s | 7 s | 14 s |

The losses of one node are within [the aims](../docs/faults.md#how-this-was-measured), which allow 10 s for the node of ZooKeeper's leader. With two nodes down, queries, ingest and epochs went on. The side that was cut off acknowledged nothing, and answered from no snapshot. After every fault all nodes were ready, and two more epochs had come, within 43 s. That longest time followed a loss of power on all nodes.

**Two more faults of run 2 stopped the service while they lasted.** They came before nodes that had been away for over `--lost-after` had their votes again. With three voters, cutting off one stopped writes and epochs. With four, cutting off two stopped queries too. Nothing was lost. [The manual](../docs/operations.md) says to wait for five voters, which the harness had not done. Run 3 waited, once for 21 s, and the service went on through the same two faults. During that wait `/readyz` answers 200 and the status has no warning.

## Commands

The recorder and the judge are the tester's own, and are not in this repository. They use the testbed of `tests/checker`. Run 3 was:

    J=-XX:TieredStopAtLevel=1
    PACE=0.7 BULK=400 LAST=70 python3 run.py OUT --seed 3 --seconds 430 --nodes 5 --shards 20 --search-disks \
        --set executor-java-options=$J --set server-java-options=$J --set distributor-java-options=$J \
        --kinds lose_two:dist:cut,cut_node:zk,kills_in_one_epoch:6,split_shards,power_off_all,old_disks,pause_roles,two_at_once
    python3 judge.py OUT; python3 judge.py OUT --plant all; python3 times.py OUT

- Run 2 had `--seed 2 --seconds 560 --kinds lose_two:dist,lose_node:dist,lose_two:plain:stop,cut_node:zk,lose_two:dist:cut,stop_node:plain,two_empty_disks`.
- Run 1 had `BULK=150 LAST=40` and `--seed 1 --seconds 400 --shards 5 --set backlog=8 --kinds kills_in_one_epoch:6,lose_two:dist,purge,split,power_off_all,torn_writes:2,kill_roles,two_at_once`.

Each run ended with a purge during which processes were killed, and a search of all disks for the erased bodies. None was left.

## What was not judged

- Any later commit. Torn writes, empty disks and a small `backlog` ran only on the two earlier ones.
- Size: there were under 5,000 mentions, so the times say nothing of a large corpus.
- Backup, restore, salvage, upgrades, drains, new nodes, zones, TLS, full or slow disks, and `derived-copies=2`.
- `--base`, Kafka, S3, Spark, the Python client and the pages.
- Accuracy, and whether screening finds all that it should.
- The promises about input formats, limits and messages.
