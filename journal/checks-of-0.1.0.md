# The checks of release 0.1.0

An [independent checker](../tests/checker/README.md), written apart from the product, records what clients send and get
back while faults strike, and judges the record against [each promise](../tests/checker/PROMISES.md).

[The next release's checks](checks-of-0.2.0.md) have a file of their own.

## The latest check

It ran on 7 January 2027, on `f39d3aa6`: three short runs, with 18 faults, 58,241 requests, 26,611 acknowledged mentions and 1,446 epochs. Every node was its own processes, network and disk, and each run ended and was judged whole.
**Neither the checker nor the second judge found a violation:** nothing acknowledged was lost, but for what the salvage gave up and counted, and no answer was wrong. **A direct try broke P87,** as told below.

These verdicts speak of these runs alone, and of no later fix, such as that of the slow Spark worker. [The known issues](#the-known-issues) break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P110, P123, P140 |
| held, as far as tried | P1, P4, P73, P96, P129 (losses of power, and of every fetched segment); P2, P10, P14, P44, P67, P95 (one split); P13, P15, P88, P90 to P94, P131 (that, and kills; epochs were up to 40 s late); P25, P34, P38 to P40, P42, P62 to P64, P68, P141 to P144, P147 (in part, as before); P57, P116 (purges); P84, P86, P134 (one salvage); P101 (on `serve`); P135, P137 (exports) |
| held in one direct try | P69, P70, P77 to P83, P85, P106, P111 to P115, P121, P124, P125, P136, P138, P146, P148 to P152, P154, P159, P161 |
| **broken** | P87, with a full temporary folder. It held in seed 5501 |
| not tried | P16, P19 to P21, P31, P45, P58, P60, P89, P97 to P100, P102 to P105, P108, P109, P117 to P120, P122, P126 to P128, P130, P132, P133, P139, P145, P153, P155 to P158, P160, P162 |
| moot | P107 |

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 5501 | 5 | 5 | 12,014 | 6,052 | 35 | nothing. Its salvage gave up 540 mentions |
| 5502 | 3 | 5 | 22,130 | 9,776 | 85 | nothing |
| 5503 | `serve` | 8 | 24,097 | 10,783 | 1,326 | nothing |

- **`promises-of-serve` (seed 5504) did not finish.** It was stopped for want of time, before any try of `idling` and `quarantining`. Its 49 tries until then had held.
- **With a full temporary folder, `coref salvage` replaces an earlier list that it could not save.** It says so, and names the count, but the list of 2,591 lost mentions was gone.
  That was `unsaved-list-is-replaced` with a full file system as its folder: it failed twice, a third run was cut off by its time limit, and the control held. The case itself, with a missing folder, held. [That has been mended since](bugs/salvage/interrupted-salvage-loses-its-list.md).
- Seed 5601 ran at `b1eb09c6`, after the worker's fix, on three nodes: 4 faults, 13,287 requests, 6,414 acknowledged mentions and 23 epochs. Neither judge found a violation.
- **`overloaded-machine` failed in its cold start, in all three runs of that day,** with other jobs on the machine. Twice [a worker was ended](bugs/clusters/slow-worker-is-ended.md), and once the distributor resigned too.
  After that fix, one of Spark's masters ended and was restarted, and the first epoch came after 566 s. No run was followed to its end. That is part of the last known issue.
- In seed 5501, 67 of 1,451 queries failed on the larger side of the split, which refused requests in its first 8 s. The second judge read that record up to its salvage.
- No seed was repeated, and no check was changed. The clusters ran servers and executors without the optimizing compiler, on 32 shared cores.

### The known issues

These are [the README's](../docs/limits.md). They break 31 promises: P3, P7, P9, P12, P13, P16, P17, P19, P20, P21, P24, P34, P37, P41, P46, P47, P48, P52, P53, P61, P65, P74, P85, P86, P87, P127, P134, P136, P145, P148, P158.

| breaks | how | shown by |
| --- | --- | --- |
| P3, P7, P9, P12, P16, P17, P46, P52, P127 | old copies of three founders serve the past, use epoch numbers again, and lose what they acknowledge | `old-copies-of-the-founders` |
| P13, P85, P136 | on nearly full disks a rebuild waits for room, and the epochs with it | `FullDiskTest` |
| P3, P86 | a segment of version 0.1 is lost whole if every copy loses its list of tables | `UpgradeTest` |
| P48, P65, P74, P134 | a late try without a ticket undoes a later ruling or change of rights | `late-decision-without-ticket`, `UsersTest` |
| P65 | a late try of a removal undoes a later grant | `only-try-of-a-removal-comes-late` |
| P145 | personal tokens outlast a secret that is changed with the upgrade | `new-secret-with-upgrade` |
| P20, P47, P158 | a chain of "same" is enforced only as far as the heap holds it | `chain-beyond-the-heap` |
| P24, P87 | another segment's file, in the place of a last copy, can pass for it in a salvage | `SegmentCopiesTest` |
| P86 | of a bookie's last copy that has grown and ends in noise, each damaged entry is given up whole | `SegmentCopiesTest` |
| P17, P37, P41 | after a salvage that lost its redirect and its row in the feed, a retired id answers 404 | `SalvageTest` |
| P17, P46, P48, P52, P53, P134 | a salvage without the trail undoes an old erasure or revocation | `SalvageTest` |
| P148 | what an aborted restore has stored of its audit trail stays on the disks, unread | `RestoredAccessTest` |
| P34 | a 410 is late by the time in which no distributor ran | `EpochLoopTest` |
| P19 | a wall clock that is days ahead begins a purge early | `PurgeScheduleTest` |
| P13, P61 | on an overloaded machine, the first epoch after a restart of all nodes takes over two minutes | `cold-start-under-overload` |

## The check at `9a29fad8`

It ran on 7 January 2027, on `9a29fad8`: five runs, with 50 faults, 188,285 requests, 112,497 acknowledged mentions and 1,270 epochs. Every node was its own processes, network and disk, and each run ended and was judged whole.
**The checker found no violation:** nothing acknowledged was lost, but for what the salvages gave up and counted, and no answer was wrong.

The runs took the faults that the check before had left out. These verdicts speak of them alone, and of no later fix. [The known issues](#the-known-issues), and the bugs that were mended after that commit, break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P110, P123, P140 |
| held, but for the waits below | P13, P90, P93, P131 |
| held, as far as tried | P1, P4, P73, P96, P129 (losses of power, and of every fetched segment); P2, P10, P14, P44, P67, P95 (four splits and a cut); P15, P88, P89, P91, P92, P94 (those, and kills); P20, P132, P158 (a much decided mention); P25, P34, P38 to P40, P42, P62 to P64, P68, P141 to P144, P147 (in part, as before); P57, P60, P116 (purges, one with a node away); P78 to P80 (one restore under kills); P82 (one upgrade under kills); P84, P86, P87, P134 (two salvages); P97 (one vote replaced); P101 (on `serve`); P106 (two refits, with their node killed); P135, P137 (exports) |
| not tried | P16, P19, P21, P31, P45, P58, P69, P70, P77, P81, P83, P85, P98 to P100, P102 to P105, P108, P109, P111 to P115, P117 to P122, P124 to P128, P130, P133, P136, P138, P139, P145, P146, P148 to P157, P159 to P162 |
| moot | P107 |

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 5401 | 4 | 10 | 40,531 | 28,880 | 45 | nothing. `3a1c9726` founded the cluster |
| 5402 | 3 | 9 | 48,526 | 30,036 | 46 | nothing. The time ran out before its last two kinds |
| 5403 | `serve` | 14 | 39,865 | 32,236 | 1,024 | nothing |
| 5404 | 5 | 8 | 30,767 | 10,519 | 73 | nothing. Its salvage gave up 2,939 mentions |
| 5405 | 3 | 9 | 28,596 | 10,826 | 82 | nothing. Its salvage gave up 1,632 mentions |

- **In seed 5404, with one node of five killed, ingest got 503 for 32 s,** where the aim is 10 s. A split that had healed 9 s earlier had left three voters, and the node was one of them. So writes waited until another had its vote, as [operations.md](../docs/operations.md) says. No query failed.
- **The upgrade under kills left 168 s between two epochs,** which the checker does not count against P13. Six kills of the master's node on three nodes made epochs up to 67 s late, and none stalled them.
- The second judge read each record up to its salvage or restore, and found nothing in four. **In seed 5401 it reported P7:** after the upgrade, 1,788 descriptions of older epochs also had `refit_given_up`, and most had `fit`. No field changed or went.
- No run was repeated, and no check was changed. The clusters ran servers and executors without the optimizing compiler, on 32 shared cores at a load of up to about 110.

### Further runs

Others made these on the same day, and none had a violation. A developer ran the two seeds that had [stalled](#the-check-at-73261b80), before the fix and with it.
They pass either way, so only `cases/passed-over-executor-stays` shows that stall and its fix.

| seed | code | nodes | faults | requests | acknowledged | epochs |
| --- | --- | --- | --- | --- | --- | --- |
| 5203 | `08b30198` | 3 | 4 | 21,173 | 26,019 | 21 |
| 5206 | `08b30198` | 3 | 4 | 18,957 | 7,533 | 19 |
| 5203 | `a7563b8f` | 3 | 4 | 17,677 | 23,692 | 23 |
| 5206 | `a7563b8f` | 3 | 5 | 16,724 | 6,385 | 26 |

In seed 5206 the time ran out before two of the four kills, and before one with the fix. A tester ran seeds 6301 (three nodes) and 6302 (four) on `08b30198`, with 16 faults and 81,000 requests in all.

## The check at `08b30198`

It ran on 7 January 2027, on `08b30198`: five runs, with 41 faults, 183,456 requests, 131,320 acknowledged mentions and 773 epochs. Every node was its own processes, network and disk.
The checker found no loss and no wrong answer. **Seed 5302 failed `progress`, by a wrong choice of fault:** `ingest-command-and-kill` keeps a node down until `ingest --wait` returns, and with two nodes of three, ingest has to wait (P2, P88).

These verdicts speak of these runs alone, and of no later fix. [The known issues](#the-known-issues), and the bugs that were mended after that commit, break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P110, P123, P140 |
| held, as far as tried | P1, P4, P16, P73, P96, P129 (losses of power, and emptied disks); P2, P10, P14, P44, P67, P88, P89, P91, P92, P15 (kills, pauses and hangs; no split); P13, P93, P131 (but for the waits below); P19 (two wrong clocks); P20, P132, P158 (a busy company, and a much decided mention); P25, P34, P38 to P40, P42, P62 to P64, P68, P141 to P144, P147 (in part, as before); P45 (idle epochs); P57, P60, P116 (purges, and an old disk); P85, P136 (lost entities); P98, P100, P127, P128 (a lost voter, a corrupt one, and three old disks of four); P101, P109 (on `serve`); P103, P104 (one node added, one drained); P106 (refits); P120 (peers without the secret); P135, P137 (exports) |
| held in one direct try | P31, P69, P70, P77 to P83, P90, P94, P105, P108, P111 to P115, P117, P118, P121, P122, P124, P125, P138, P146, P148 to P155, P159 to P161 |
| not tried | P21, P58, P84, P86, P87, P95, P97, P99, P102, P119, P126, P130, P133, P134, P139, P145, P156, P157, P162 |
| moot | P107 |

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 5301 | 5 | 12 | 60,891 | 21,060 | 76 | nothing. The time ran out before its last two kinds |
| 5302 | 3 | 1 | 18,035 | 3,896 | 7 | **progress**, as above. Its other six kinds were not injected |
| 5303 | `serve` | 12 | 22,814 | 12,190 | 595 | nothing |
| 5305 | 4 | 8 | 49,803 | 71,127 | 65 | nothing. The time ran out before its last two kinds |
| 5306 | 3 | 8 | 31,913 | 23,047 | 30 | nothing. The time ran out before its last kind |

- The direct tries were `promises-of-serve` (seed 5304) and `promises-of-a-cluster` (5307). Both held.
- The stall of the check before did not recur in three kills of the master's node on three nodes. That does not show it mended. Epochs were up to 74 s late there, 102 s with every executor hung, and 121 s when lost entities were rebuilt after a restart.
- A second judge, which shares no code with the checker, found nothing in the five records.
- No run was repeated, and no check was changed. The checker's clusters ran servers and executors without the optimizing compiler, on 32 shared cores at a load of up to about 125.

## The check at `73261b80`

It ran on 6 January 2027, on `73261b80`: six runs, with 30 faults, 123,251 requests, 86,922 acknowledged mentions and 1,132 epochs. Every node was its own processes, network and disk.
The checker found no wrong answer, and no loss but for what a salvage gave up and counted. **In two runs on three nodes, epochs stalled after the node of Spark's master was killed and restarted,** while the status said `stalled: false`:

- **Seed 5203:** an epoch took 430 s. Spark's request to replace an executor was lost with the master, and that executor got no more tasks.
  After the violation, thread dumps were taken and two executors killed by hand. The epoch came 12 s after the second kill.
- **Seed 5206,** which was to repeat that: no epoch came in the run's last 350 s, with `--timeout 150`. So it had no last snapshot, and **P3 is not judged for it.**

These verdicts speak of these runs alone, and of no later fix. [The known issues](#the-known-issues) break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| **violated** | P13, P88, P93, P131 (those stalls); P21 (by the two cases below) |
| held | P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P82, P110, P123, P140 |
| held, as far as tried | P3 (five runs of six); P1, P4, P96 (losses of power, and of every fetched segment); P2, P10, P14, P44, P67, P95 (one split, and one node of three down); P15, P91, P92 (kills, and a paused distributor); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens); P78 to P80 (one restore under kills); P83 (a direct try on `serve`); P84, P86, P87, P134 (one salvage); P106 (one refit, with its node killed); P135, P137 (exports); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| not tried | P16, P19, P20, P31, P45, P58, P60, P69, P70, P73, P77, P81, P85, P89, P90, P94, P97 to P105, P108, P109, P111 to P115, P117 to P122, P124 to P130, P132, P133, P136, P138, P139, P145, P146, P148 to P162 |
| moot | P107 |

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 5201 | 4 | 8 | 23,159 | 9,647 | 39 | nothing. `3a1c9726` founded the cluster |
| 5202 | 5 | 5 | 17,824 | 7,514 | 13 | nothing. Its salvage gave up 685 mentions |
| 5203 | 3 | 3 | 29,986 | 27,206 | 18 | **progress**, twice |
| 5204 | `serve` | 8 | 22,562 | 27,065 | 1,034 | nothing. Its `refit-and-kill` was not injected |
| 5205 | 3 | 4 | 11,646 | 7,303 | 18 | nothing. `38ab2221` founded the cluster |
| 5206 | 3 | 2 | 18,074 | 8,187 | 10 | **progress**, twice, and **durable** could not be shown. It got stuck before three more kills |

- The upgrades under kills left 143 and 133 s between two epochs, which the checker does not count against P13.
- The second judge found nothing but P7 in the two upgrades: descriptions of older epochs gained `fit`, and in seed 5201 `refit_given_up`. No field changed or went.
- Two cases on lists of birth dates fail. `born-in-the-placeholders-year` merges namesakes, as `38ab2221` does. `dates-of-one-year-behind-a-placeholder` misses joins that `38ab2221` made.
- No check was changed. The clusters ran servers and executors without the optimizing compiler, two clusters at a time on eight shared cores.

## The check at `b3c3c5b6`

It ran on 6 January 2027, on `b3c3c5b6` and on `0fd1b586`, which adds fixes to salvages, exports, restores and tokens: seven runs, with 38 faults, 155,496 requests, 80,312 acknowledged mentions and 1,218 epochs.
Every node was its own processes, network and disk, and each run ended and was judged whole. **The checker found no violation:** nothing acknowledged was lost, but for what the salvages gave up and counted, and no answer was wrong.
**The upgrade under kills left 203 s between two epochs,** which it does not count against P13.

The runs took the faults that [the check before](#the-check-at-38ab2221) had left out. These verdicts speak of them alone, and of no later fix. [The known issues](#the-known-issues) break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P82, P110, P123, P140 |
| held, as far as tried | P1 (losses of power on `serve`, and the loss of every fetched segment); P2, P10, P14, P44, P67, P92, P95 (one node cut off in one direction, which led ZooKeeper and distributed); P4, P100, P130 (16 damaged files); P13 (but for the upgrade); P15, P91 (kills, and that cut); P16 (one voter with an old disk); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P57, P116 (purges on `serve`); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens, and a shared one through a restore); P78, P79 (one restore under kills); P80 (a service that is not empty); P84, P86, P87, P134 (three salvages); P89, P93 (one node of four killed, and one cut off); P101 (full disks on `serve`, on all of three nodes, and under the distributor); P106 (one refit, with its node killed); P135 (exports); P137 (exports verified after tasks ran again); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| not tried | P19 to P21, P31, P45, P58, P60, P69, P70, P73, P77, P81, P83, P85, P88, P90, P94, P96 to P99, P102 to P105, P108, P109, P111 to P115, P117 to P122, P124 to P129, P131 to P133, P136, P138, P139, P145, P146, P148 to P162 |
| moot | P107 |

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5101 | `b3c3c5b6` | 4 | 8 | 34,583 | 30,257 | 25 | nothing. `3a1c9726` founded the cluster |
| 5102 | `b3c3c5b6` | 4 | 4 | 32,370 | 10,519 | 15 | nothing |
| 5103 | `b3c3c5b6` | 5 | 4 | 17,488 | 7,783 | 11 | nothing. Its salvage gave up 703 mentions |
| 5104 | `b3c3c5b6` | `serve` | 7 | 26,776 | 10,309 | 412 | nothing. The time ran out before `kill-all` |
| 5105 | `b3c3c5b6` | 4 | 5 | 13,575 | 6,216 | 16 | nothing. Its salvage gave up 696 mentions |
| 5106 | `0fd1b586` | 3 | 5 | 14,844 | 7,350 | 14 | nothing. Its salvage gave up 1,071 mentions |
| 5107 | `0fd1b586` | `serve` | 5 | 15,860 | 7,878 | 725 | nothing |

- The second judge of the check before read each record up to its last snapshot, and found nothing in six. **In seed 5101 it reported P7:** after the upgrade, 1,925 descriptions of older epochs also had `refit_given_up`, and most had `fit`.
  No field that `3a1c9726` had given changed or went. The checker allows a newer version to say more.
- In seed 5105 a node with room refused 12 queries as the distributor's disk filled, saying that it could not be sure of the epoch. Its voter had lost ZooKeeper's leader, which ran on the full node.
- No run was repeated, and no check was changed. The clusters ran servers and executors without the optimizing compiler, to start sooner. The VM's 32 cores were shared, at a load of about 45 to 110.

### The review's cases

- At `9a29fad8`, on seed 6, 139 of the 140 held, and none failed. The slowest, `many-tokens`, had not ended when this was written.
  The later fixes are of `coref salvage`, `export`, placeholders, zones in Parquet and a worker's start.
- At `c4d7a5b8`, on seed 5, the 87 that need no cluster all held, and at `b0324ac2`, on seed 4, the four that install Python packages.
- At `0fd1b586`, on seed 4, 47 of the other 48 held. `random-histories` failed, for [a bug](bugs/decisions/overruled-same-in-no-gain.md) that was then mended, and has held since on seeds 4, 6101 and 6102.
- At `38ab2221`, on seed 4, `outweighed-decision` was not judged, as at `3a1c9726`.

## The check at `38ab2221`

It ran on 6 January 2027, on `38ab2221`: five runs, with 35 faults, 195,311 requests, 84,967 acknowledged mentions and 864 epochs. Every node was its own processes, network and disk, and each run ended and was judged whole.
No run found an acknowledged mention lost, but for what a salvage gave up and counted, or a wrong answer. **Seed 5001 passed two limits on time,** while the VM's 32 cores had a load of up to about 180:

- **P13, twice.** After all nodes had restarted, mentions waited 122 and 126 s for an epoch, where the checker allows 120. The first of those epochs took 76 s to build, for 765 mentions. Epochs went on by themselves.
- **P61.** While a backlog of about 3,500 mentions was resolved, 3 of the 9 erasures of unknown ids that were sent in calm got a 503 in place of a 404: the search of the log passed its five seconds.

These verdicts speak of these runs alone, and of no later fix. [The known issues](#the-known-issues) break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| **violated** | P13, P61 (on time only) |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P65, P66, P71, P72, P74 to P76, P96, P110, P123, P140 |
| held, as far as tried | P1, P4, P16, P73, P129 (losses of power, and two emptied disks of three); P2, P14, P44, P67, P90, P95 (one split); P10 (2 s, as a figure); P15 (kills, pauses and a split); P20 (one busy company); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens); P84, P86, P87, P134 (one salvage, and copies on a drained node); P89, P92 (a paused bookie and a deposed distributor); P91 (killed children); P97, P104, P126 to P128 (a replaced voter, and swapped disks); P101, P109 (a full disk and a greedy reader, on `serve`); P103 (a drain that was undone); P132, P158 (an erasure of many decisions); P135 (exports); P137 (exports verified after tasks ran again); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| not tried | P19, P21, P31, P45, P58, P60, P69, P70, P77 to P83, P85, P88, P93, P94, P98 to P100, P102, P105, P106, P108, P111 to P115, P117 to P122, P124, P125, P130, P131, P133, P136, P138, P139, P145, P146, P148 to P157, P159 to P162 |
| moot | P107 |

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 5001 | 5 | 7 | 73,841 | 20,888 | 20 | **progress**, twice, and **available**, once. The time ran out before five kinds |
| 5002 | 3 | 6 | 24,204 | 9,312 | 37 | nothing. The time ran out before three kinds |
| 5003 | 4 | 4 | 29,640 | 10,944 | 34 | nothing. The time ran out before three kinds |
| 5004 | `serve` | 14 | 39,493 | 34,461 | 756 | nothing |
| 5005 | 4 | 4 | 28,133 | 9,362 | 17 | nothing. It took two of the kinds that seed 5003 had left out |

- A second judge, which shares no code with the checker and is not kept here, read each record up to its last snapshot for 33 of the promises, none of them on time. It found nothing, and noticed each of six alterations of a record.
- The salvage of seed 5001, after the loss of three bookies of five, gave up 9,527 mentions and listed 186 decisions.
- `random-histories` with `NODES=3` found no difference on the seeds 5011 to 5013, with 25 steps each and 17,074 answers in all.
- No failed run was repeated, and no check was changed. The clusters ran servers and executors without the optimizing compiler, to start sooner.

## The check at `1654874b`

It ran on 6 January 2027, on `1654874b` and on `68bb08f8`, which adds a known issue to it: five runs, with 31 faults, 171,069 requests, 116,982 acknowledged mentions and 907 epochs.
Every node was its own processes, network and disk. **They violated nothing:** nothing acknowledged was lost, and no answer was wrong. Each run ended, and was judged whole.

They took the faults that [the check before](#the-check-at-52deb5c9) had left out, and these verdicts speak of them alone. Later fixes, to restores, purges, refits and the model, went through [two more](#further-runs).
[The known issues](#the-known-issues) break promises in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P82, P96, P97, P110, P123, P140 |
| held, as far as tried | P1, P73, P129 (losses of power, and three disks lost one after another); P4, P16, P102 (those disks, and damage); P10 (the time is only a figure); P13 (but for the upgrade: see below); P14, P109 (a flood of queries, and oversized requests on `serve`); P15, P44, P67 (kills, and a flapping and a lossy node); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P45 (one idle epoch, with the distributor killed); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens); P78, P79 (one restore under kills); P88 (restarts); P90 (three of six nodes, one after another); P91 (killed children); P92 (killed distributors); P93 (with a node lost, epochs were up to 43 s late, and 61 s with a flapping one); P100, P128, P130 (eight damaged files); P103 (a drain that was interrupted and undone); P104 (three new nodes at old addresses); P133 (strangers' endless frames); P135 (exports); P137 (exports verified after tasks ran again); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| held in a direct try | P145, P157; P31 (328 mentions, on `serve`); P58 (178 s of 300, with the distributor killed); P99 (a follower whose snapshot was altered under its checksum); P119 (three pages and a CSV); P156 (the check at the start) |
| not tried | P2, P19 to P21, P60, P69, P70, P77, P80, P81, P83 to P87, P89, P94, P95, P98, P101, P105, P106, P108, P111 to P115, P117, P118, P120 to P122, P124 to P127, P131, P132, P134, P136, P138, P139, P146, P148 to P155, P158 to P162 |
| moot | P107 |

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | `1654874b` | 4 | 8 | 43,455 | 15,115 | 34 | nothing. The time ran out before three kinds |
| 4102 | `1654874b` | 5 | 10 | 54,765 | 18,142 | 34 | nothing. One kind needs six nodes |
| 4103 | `68bb08f8` | 3 | 3 | 30,629 | 67,975 | 36 | nothing. The time ran out before two kinds |
| 4104 | `68bb08f8` | 6 | 4 | 25,003 | 6,562 | 23 | nothing |
| 4105 | `68bb08f8` | `serve` | 6 | 17,217 | 9,188 | 780 | nothing. Two kinds need a cluster |

- `3a1c9726` founded the cluster of seed 4101. **Its upgrade under kills made an epoch 231 s late,** which the checker does not count against P13. It was then purged through a loss of power, and restored under kills.
- In seed 4102 two losses of power in a row made an epoch 103 s late. As a node began to flap, the others refused 78 queries within about 5 s, as they do when ZooKeeper's leader is lost. The record does not say who led.
- Of the kinds `idle-*`, only `idle-kill-distributor` ran. P139 cannot be tried on one machine.
- No failed run was repeated, and no check of the checker was changed. Seeds 4102 and 4104 ran servers and executors without the optimizing compiler, to start sooner. The VM's 32 cores were shared, at a load of 50 to 150.
- **The direct tries of the check before had a second reader, and six things could pass on nothing.** They are stricter now. `promises-over-time` did not show that a shard had lost both its servers (the logs of seed 4004 show two),
  that its search of the disks could read compressed segments, or that the personal token had ever worked. `promises-of-serve` held with a misspelt `PARTS`, took any later epoch for an idle one, and did not show that it was the retry which ended the quarantine.
  One weakness remains: the try of P156 cannot tell the check at a bookie's start from a repair after a read.
- In their stricter form they held, on `68bb08f8` (seeds 4106 and 4110), as did the new `voter-tree-differs` (4107) and its control (4109). Seed 4108 of `promises-over-time` was not judged: it could not install Playwright, and ended before its first try.

### Further runs

- **After the last fixes, at `303f9215`, two runs violated nothing.** Seed 4201, on four nodes that `3a1c9726` had founded: an upgrade, a purge, a refit and a restore under kills (9 faults, 34,213 requests, 29,556 acknowledged mentions, 43 epochs). The upgrade made an epoch 150 s late.
  Seed 4202, on five: a split, kills and a salvage, which gave up 1,046 mentions (8 faults, 33,453 requests, 11,731 acknowledged mentions, 31 epochs). Since then only a fix of `user remove` has been undone.
- **Hangs and frozen disks, never healed, on five nodes.** All 11 kinds `hang-*` ran at `7a740e8c` (seed 3601 again, with those kinds), and the worst epoch was 89 s late. That run was cut off before its last snapshot, so **durable is not judged**.
  All 5 kinds `freeze-*` ran shortly before `ca507f31` (seed 3602): nothing was violated, and the worst epoch was 82 s late.
- Seed 3401 ran again on that code, at a load of about 55. In 718 s and 11 faults the longest wait for an epoch was 70 s. It was cut off, and is **not judged**.
- A run on five nodes at `7a740e8c`, with 131,328 requests and 5 faults, was cut off too, so **durable is not judged**. At a load of about 150, mentions waited 163 s during `lose-all-segments`, and erasures of unknown ids got 503s.
- `random-histories` found no difference on the seeds 101 to 117, with 100 steps each, on `serve` at `7a740e8c`.
- At `5808d5bd`, on seed 3, 105 of the review's 140 cases ran, and 104 held. **`spoiled-identifier` was not judged:** its number did not join the two names to begin with, as at `7a740e8c`, though it does at `3a1c9726`.
  The idle search joins them seconds later, and `3a1c9726` fails the set-up too if the base comes in one request. It holds on seeds 1, 2 and 4 to 8. Of 100 companies that are made in the same way, `3a1c9726` and this version both leave 46 apart on that seed.
- `./coref demo` at `7a740e8c` and `./test` at `22f11a8f` passed from a clean clone, with an empty Maven cache.

## The check at `52deb5c9`

It ran on 6 January 2027, on `7a740e8c` and, after further fixes, on `52deb5c9`: nine runs, with 60 faults, 375,212 requests, 172,310 acknowledged mentions and 1,435 epochs.
Every node was its own processes, network and disk. No run found an acknowledged mention lost, but for what a salvage gave up and counted, or a wrong answer. **Limits on time were passed, and two runs did not finish:**

- **P13, four times in seeds 4001, 4002 and 4007.** Mentions waited 124 to 139 s for an epoch, where the checker allows 120. Each time all nodes had just restarted, and the VM's 32 cores had a load of 90 to 210.
  The logs show only slow starts: up to 45 s until a distributor was elected, up to 35 s until it had registered with Spark, and over a minute for the first epoch. Epochs went on by themselves.
- **P93.** Under that load the restart of one node made an epoch up to 81 s late, where about a minute is promised.
- **Seeds 4001 and 4002 were cut off after 18 minutes,** before their last snapshot was read. `check analyse` therefore reports `durable` as violated: nothing shows that their last mentions survived.
  Every snapshot that they did read held what was due.

These verdicts speak of these runs alone. [The known issues](#the-known-issues) break further promises, as did the bugs that separate cases found in `7a740e8c`, in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| **violated** | P13, P93 (on time only) |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P89, P95, P96, P110, P123, P140 |
| held, as far as tried | P1, P4, P16, P73, P102, P129 (emptied disks, and losses of power on `serve` only); P2, P14, P44, P67, P90 (two cuts and a split); P10 (2 s, as a figure); P15 (kills, hangs, cuts and a split); P19 (clocks eight hours apart); P20 (one busy company); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P57, P116 (purges); P60 (a node away, and an old disk); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens); P84, P86, P87, P134 (one salvage); P85, P136 (every copy of the model and the entities lost); P88 (a cut); P91 (killed children); P92, P131 (hung and deposed distributors); P98 (`lost-voters`); P100, P130 (one voter's files, and one segment); P101 (full disks, and a frozen one); P103, P104 (one node added, and one drained); P106 (a refit and a kill); P120 (strangers on every port, and stolen sessions); P126 to P128 (foreign, swapped, old and empty disks, in the two runs that were cut off); P132, P158 (an erasure of many decisions); P135 (exports); P137 (exports verified after tasks ran again); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| held in a direct try, on `serve` or a command | P69, P70, P77, P80, P81, P83, P112, P114, P115, P124, P125, P146, P150, P152, P159, P162; P21 (`late-evidence`); P31 (355 mentions that a small heap could not hold); P45 (one idle epoch); P78, P79, P82 (no kills); P111, P113 (bad input); P138 (`local[2]`); P148 (`--abort`, and the 410); P149 (nothing lost); P151 (CSV); P154 (one missing file); P161 (after `--wait`) |
| held in a direct try, on five nodes | P94, P117, P121, P145, P153, P155; P58 (211 s of 300, with the distributor killed); P97, P157 (two nodes lost); P105 (a zone of two nodes, disks and all); P108 (the status); P118 (273 streams); P119 (three pages and a CSV); P122 (handshakes); P156 (the check at the start); P160 (closed) |
| not tried | P99, P109, P133, P139 |
| moot | P107 |

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3601 | `7a740e8c` | 5 | 10 | 41,915 | 13,175 | 64 | nothing |
| 4001 | `7a740e8c` | 5 | 9 | 82,802 | 24,598 | 43 | **progress**, once. Cut off before its last snapshot, so **durable is not judged**. The time ran out before five kinds |
| 4002 | `7a740e8c` | 3 | 7 | 69,996 | 22,168 | 14 | **progress**, twice. Cut off in the same way, so **durable is not judged**. The time ran out before five kinds, and one needs four nodes |
| 4006 | `7a740e8c` | 4 | 5 | 39,775 | 12,582 | 31 | nothing. The time ran out before three kinds |
| 4007 | `7a740e8c` | 5 | 8 | 45,677 | 15,694 | 34 | **progress**, once. The time ran out before one kind |
| 4008 | `7a740e8c` | `serve` | 6 | 18,500 | 7,764 | 276 | nothing. The time ran out before four kinds |
| 4010 | `7a740e8c` | 3 | 3 | 26,620 | 35,830 | 15 | nothing. The time ran out before one kind |
| 4013 | `52deb5c9` | `serve` | 9 | 29,371 | 32,174 | 941 | nothing |
| 4014 | `52deb5c9` | 4 | 3 | 20,556 | 8,325 | 17 | nothing. The time ran out before one kind |

- The direct tries ran once each, and all held: `promises-of-a-cluster` whole (seed 4003), the new `promises-over-time` (4004), `promises-of-serve` (4005) and `late-evidence` (4009) on `7a740e8c`,
  and the new parts `idling` (4011) and `quarantining` (4012) of `promises-of-serve` on `52deb5c9`. The new tries have had a second reader since. P162 was tried by hand, with the archive and the wheel of `./release`.
- The salvage of seed 4007, of one shard, gave up 1,270 mentions and listed 44 decisions.
- No failed run was repeated, and no check was changed. Seeds 4006, 4007, 4010 and 4014 ran servers and executors without the optimizing compiler, to start sooner.
- No cluster lost power, was upgraded or restored, or had files damaged at random. The checks below did that.

## The check at `2cbc940f`

It ran on 6 January 2027, on `c5d9b646` and, after further fixes, on `2cbc940f`: eight runs, with 64 faults, 381,729 requests, 148,260 acknowledged mentions and 776 epochs.
Every node was its own processes, network and disk. **They violated nothing:** nothing acknowledged was lost, but for what a salvage gave up and counted, and no answer was wrong.

These verdicts speak of these runs alone, and the checks below tried much of what they did not. The known issues of that commit broke 35 promises, in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11 to P13, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P82, P89, P95, P96, P100, P110, P123, P130, P140 |
| held, as far as tried | P1, P73, P129 (damage and losses of power, and no emptied disks); P2, P14, P44, P67, P90 (two cuts and a split); P4, P16, P102, P128 (160 damaged files); P10 (the time is only a figure); P15 (kills, cuts and a split, and no hangs); P20 (one huge entity); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens); P78, P79 (one restore under kills); P84, P86, P87, P134 (one salvage); P88 (restarts); P91 (killed voters); P92 (a distributor cut off); P93 (with whole nodes restarted, epochs were up to 111 s late); P99 (voters that could not load their tree); P109, P133 (reads of a huge entity); P135 (exports); P137 (exports verified after tasks ran again); P141 (case, accents and order); P142 (author and note); P147 (erasures); P158 (one huge entity) |
| held in a direct try | P121, P153, P160; P122 (handshakes); P124 (HTTPS); P155 (paused bookies); P159 (closed in time); P77, P80, P81, P106, P115, P150; P111, P114 (bad input, and a dead URL); P148 (`--abort`, and the 410); P149 (nothing lost); P151 (CSV); P154 (its message); P161 (after `--wait`) |
| not tried | P19, P21, P31, P45, P58, P60, P69, P70, P83, P85, P94, P97, P98, P101, P103 to P105, P108, P112, P113, P117 to P120, P125 to P127, P131, P132, P136, P138, P139, P145, P146, P152, P156, P157, P162 |
| moot | P107 |

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3501 | `c5d9b646` | 3 | 9 | 57,461 | 17,524 | 27 | nothing. The time ran out before 16 faults |
| 3502 | `c5d9b646` | 5 | 9 | 67,684 | 21,261 | 33 | nothing. The time ran out before 16 faults |
| 3503 | `c5d9b646` | 4 | 12 | 59,492 | 16,958 | 48 | nothing. The time ran out before 13 faults |
| 3504 | `c5d9b646` | 5 | 13 | 64,808 | 21,163 | 44 | nothing. The time ran out before 12 faults |
| 3505 | `2cbc940f` | 3 | 2 | 16,001 | 28,103 | 25 | nothing |
| 3506 | `2cbc940f` | 4 | 9 | 52,086 | 20,340 | 32 | nothing. The time ran out before three faults |
| 3507 | `2cbc940f` | 5 | 6 | 48,503 | 14,218 | 18 | nothing. The time ran out before five faults |
| 3508 | `2cbc940f` | `serve` | 4 | 15,694 | 8,693 | 549 | nothing. The time ran out before four faults |

- 160 files were damaged at random, in 40 faults, and all healed by themselves. **That makes 101 such faults in all checks, and the aim was 100.** They ran on three, four and five nodes, over several versions of the code, and one on `2cbc940f`.
- The stricter `huge-entity` ran for the first time, with the usual heap only. 19,904 of its 20,000 filings were one entity, while clients erased some.
- `3a1c9726` founded the cluster of seed 3506. Its upgrade under kills made an epoch 152 s late. It was then purged through a loss of power, and restored under kills.
- The salvage of seed 3507, of three bookies, gave up 2,521 mentions and listed 67 decisions.
- One figure was missed: with the node of ZooKeeper's leader cut off, the next epoch was 71 s late, where the target is 60 (seed 3507).
- No failed run was repeated, and no check was changed. Seeds 3501 and 3502 were stopped before their first request, and started again with a shorter `--seconds`.
  Seeds 3503 and 3504 ran servers and executors without the optimizing compiler, to start sooner. The VM's 32 cores were shared, at a load of 50 to 120.
- **Ledgers with two copies in one zone.** A bookie that is paused for 5 s loses its registration, and what is written meanwhile misses its zone. Copies move back only once the writable bookies have stayed the same for `--lost-after`, 30 s (`ReReplicator.spread`).
  On five nodes, 408 such ledgers were warned of at once, and all had moved 37 s after the bookie woke. After three paused bookies one was left for 17 s. So P155 held, and the 60 s of the check below did not repeat: each lapse of a registration begins that wait anew, which may explain it.
  By the code, a bookie that writers only avoid, and that stays registered, leaves such ledgers until the next audit, up to 15 minutes. That was not tried.
- **The two scripts of direct tries had a second reader.** The corrections for `receiving` and for uneven zones are right. The third had left the bookies' ports unchecked, which are now asked for TLS in their own protocol.
  Six tries could pass on an empty or an unrelated answer, and are stricter now. Of `promises-of-a-cluster`, only the tries at rest ran since, so three of the six have not run.

## The check at `c6c337ef`

It ran on 6 January 2027, on `c6c337ef`: eight runs, with 61 faults, 394,780 requests, 466,526 acknowledged mentions and 1,701 epochs. Every node was its own processes, network and disk.
Two scripts tried promises that the checker has no client for: `cases/promises/promises-of-serve` and `cases/promises/promises-of-a-cluster`.
Nothing acknowledged was lost, but for what a salvage gave up and counted, and no answer was wrong. **Two limits on time were passed:**

- **P13 and P93, six times in seeds 3401 to 3403.** Mentions waited 122 to 171 s for an epoch, where the checker allows 120. The epochs went on by themselves. The VM's 32 cores had a load of 130 to 170,
  and five of the waits were cold starts. The longest has a cause of its own: Spark asked to replace both executors just as its master ended, and then gave them no task.
  [The remedy for that](bugs/clusters/executor-never-removed.md) needs another executor that works, so the distributor resigned after 60 s, and its successor began cold.
- **P159.** An upload that stops gets its 408 after 121 s, but its connection is closed only after 242 s.

These verdicts speak of these runs alone, which had no cuts or splits. [The known issues](#the-known-issues) break further promises. P159 and the idle executors have been mended since.

| verdict | promises |
| --- | --- |
| **violated** | P13, P93 (the checker's limit on time); P159 |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P82, P96, P100, P110, P123, P140 |
| held, as far as tried | P1, P73, P129 (damage and losses of power); P4, P16, P102, P128, P130 (80 damaged files); P10 (the time is only a figure); P14, P101 (`serve` on a full disk); P15 (kills and hangs, no cuts); P20 (one busy company); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P44 (after restarts); P57, P116 (purges); P60 (one node away); P62 (logs and the trail); P63, P64, P68, P143, P144 (personal tokens); P84, P86, P87, P134 (one salvage); P88 (restarts); P89 (one node away); P91 (killed children); P92, P131 (a hung distributor, and hung executors); P103, P104 (a node added, the leader drained, and a drain refused); P109 (`serve`); P132, P158 (erasures of many decisions and bodies); P135 (exports); P137 (exports verified after tasks ran again); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| held in a direct try, on `serve` or a command | P69, P70, P77, P80, P81, P83, P106, P112, P114, P115, P124, P125, P146, P150, P152, P162; P78, P79 (no kills); P85, P136, P154 (one missing file); P111, P113 (bad input); P138 (`local[2]`); P148 (`--abort`, and the 410); P149 (nothing lost); P151 (CSV); P161 (after `--wait`) |
| held in a direct try, on five nodes | P2, P94, P117, P121, P153; P90, P105 (a zone of two nodes, disks and all); P108 (the status); P118 (1,109 streams); P122 (handshakes, and 15 s of the bookies' packets); P155 (see below); P160 (closed) |
| not tried | P19, P21, P31, P45, P58, P67, P95, P97 to P99, P119, P120, P126, P127, P133, P139, P145, P156, P157 |
| moot | P107 |

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 3401 | 3 | 5 | 58,029 | 25,456 | 19 | **progress**, three times. The time ran out before 26 faults |
| 3402 | 5 | 10 | 73,415 | 38,065 | 25 | **progress**, once. The time ran out before two faults. It was cut off in its restore, which is **not judged**; the rest was judged by `check analyse` |
| 3403 | 5 | 8 | 67,021 | 21,609 | 31 | **progress**, twice. The time ran out before 23 faults |
| 3404 | 4 | 6 | 68,125 | 35,441 | 26 | nothing. The time ran out before two faults |
| 3405 | `serve` | 8 | 17,488 | 11,494 | 294 | nothing. Five of its kinds need a cluster |
| 3406 | 3 | 10 | 49,768 | 20,748 | 30 | nothing. The time ran out before 21 faults |
| 3407 | `serve` | 0 | 2,324 | 4,408 | 50 | nothing. `huge-entity` needs a cluster, so its stricter form did not run |
| 3408 | `serve` | 14 | 58,610 | 309,305 | 1,226 | nothing |

- 80 files were damaged at random, in 20 faults, and all healed by themselves. That makes 61 such faults in all checks. The aim is 100.
- `3a1c9726` founded the cluster of seed 3402. Its upgrade under kills made an epoch 321 s late. The salvage of seed 3404, of one shard, gave up 3,754 mentions and listed 61 decisions.
- No run of the checker was repeated, and none of its checks was changed. A first start of seed 3402 ended at once, on a wrong path. With `--nodes 1` it leaves out kinds that need a cluster, and does not name them.
- **The two scripts had three mistakes,** which were mended before those parts ran again, and have had a second reader since. They expected the state `receiving` before a slice is complete, TLS from the first byte at a bookie,
  and no warning from zones of two, two and one nodes. The second run on five nodes **failed one try:** 60 s after three paused bookies had woken and the margin was full, one ledger still had two copies in one zone.
  The status warned of it, as P155 demands, and had no such warning at the end.
- The idle search published no epoch, so P45 was not tried. P162 was tried by hand, with the archive and the wheel of `./release`.

## The check at `f20c4fad`

It ran on 6 January 2027, on `f20c4fad`, after the last fixes: four runs, with 37 faults, 153,187 requests, 86,261 acknowledged mentions and 1,886 epochs.
Every node was its own processes, network and disk, and `--inspect-every` was on. Nothing acknowledged was lost, but for what a salvage gave up and counted. **One run found a new bug, which is open in that commit:**

- **P17, P72, P73 and P129, seed 3303: the audit trail showed an entry, and then lost it.** One voter of three was paused. A token's revocation reached the other two, took effect, and got a 503. `/v1/audit` then listed its entry.
  Those two disks were emptied, and the entry was gone. The token worked again until the revocation was repeated, as a 503 allows.
  A write waits for three disks, but a read of the trail gives whatever a majority has (`ClusterAccessStore.readAudit`). It repeated in a script without load, and not when the disks were kept (one try each). There a follower's cursor also skipped a later, confirmed entry.

**With the known issues of that commit, 34 promises were broken.** The runs do not bring about the circumstances of those issues. "Held" says only that these four runs did not break a promise,
and "not tried" speaks of them alone: earlier checks, [the cases](../tests/cases/README.md) and the modules' tests cover many of those.

| verdict | promises |
| --- | --- |
| **broken,** in seed 3303 | P17, P72, P73, P129 |
| **broken,** by a known issue | P3, P7, P9, P12, P13, P16, P17, P19 to P21, P25, P37, P41, P46 to P48, P52, P53, P58, P65, P74, P85, P86, P127, P132, P134, P136, P141, P145, P151, P158 |
| held | P1, P5, P8, P11, P18, P22 to P24, P26 to P30, P32, P33, P35, P36, P43, P49 to P51, P54 to P56, P59, P61, P66, P71, P75, P76, P92, P96, P100, P110, P123, P140 |
| held, as far as tried | P2, P88 (one of three nodes cut off, and a split); P4, P102 (emptied disks and damage); P6, P87 (one salvage, which gave up mentions and said so); P10 (the time is only a figure: 2.0 s at most on a minority's side); P14, P101 (a split, and `serve` on a full disk); P15 (kills, pauses, cuts and a split); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P44 (a minority is not ready); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P70, P143, P144 (no proxy); P67 (cuts); P77 (decisions taken away); P84 (one salvage); P89 (one emptied node); P90, P95 (one split); P91 (a killed distributor); P98 (`lost-voters`); P126, P128 (two of three disks empty, and then put back); P130 (16 files); P135 (exports); P142 (author and note); P147 (erasures) |
| not tried | P31, P45, P60, P69, P78 to P83, P93, P94, P97, P99, P103 to P106, P108, P109, P111 to P115, P117 to P122, P124, P125, P131, P133, P137 to P139, P146, P148 to P150, P152 to P157, P159 to P162 |
| moot | P107 |

**The next table is history:** many of these issues have been mended since, as has the bug of seed 3303. [The latest check](#the-known-issues) has those that are open. The last four were listed after these runs, and one small fix came after them (`c6ceff1c`):

| breaks | how | shown by |
| --- | --- | --- |
| P3, P7, P9, P12, P16, P17, P46, P52, P127 | old copies of three founders serve the past, use epoch numbers again, and lose what they acknowledge | `old-copies-of-the-founders` |
| P13, P85, P136 | on nearly full disks a rebuild waits for room, and the epochs with it | `FullDiskTest` |
| P3, P86 | a segment of version 0.1 is lost whole if every copy loses its last bytes | `UpgradeTest` |
| P3, P25, P151 | a row that changes only in what version 0.1 lost is neither stored nor listed | `IngestEndpointTest` |
| P48, P65, P74, P134 | a late try without a ticket undoes a later ruling or change of rights | `late-decision-without-ticket`, `UsersTest` |
| P145 | personal tokens outlast a secret that is changed with the upgrade | `new-secret-with-upgrade` |
| P20, P21 | a very large entity stops growing while its refit cannot run | `EntityLimitTest` |
| P21 | a renamed party with ever new other names stays two entities | `EntityLimitTest` |
| P13, P20, P47, P132, P158 | a chain of "same" that outgrows the heap holds up the epochs, and its mentions are then quarantined | `chain-outgrows-heap` |
| P17, P37, P41 | after a salvage that lost its redirect and its row in the feed, a retired id answers 404 | `SalvageTest` |
| P17, P46, P48, P52, P53, P134 | a salvage without the trail undoes an erasure or a revocation | `salvage-without-the-trail` |
| P19, P58 | a clock that is days ahead begins a purge early, and a hidden pause puts it off | `PurgeScheduleTest` |
| P141 | a Chinese name with its surname set apart is not found by its syllables | `surname-set-apart` |
| P17, P72, P73, P129 | the trail shows an entry that is on two disks, and loses it with them | `audit-entry-on-two-disks` |
| P3, P151 | a row is taken for an erased or revised mention of another source, which has the id that version 0.1 gave it | `IngestEndpointTest` |
| P21 | after a refit or an upgrade, strangers join a decided pair | `decided-pair-draws-strangers` |

`restore --renumber` is an exception to P7 and P79 that the operator asks for: the epochs begin at 1 again, so their numbers are published a second time, and the restore is not above its export. It is not counted as a break.

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 3301 | 5 | 8 | 43,248 | 21,509 | 50 | nothing. The time ran out before three faults |
| 3302 | `serve` | 13 | 39,063 | 31,778 | 1,770 | nothing |
| 3303 | 3 | 8 | 29,756 | 11,674 | 31 | **users**, once. The time ran out before four faults |
| 3304 | 4 | 8 | 41,120 | 21,300 | 35 | nothing. The time ran out before one fault |

- The clusters had a split, two cuts, three deposed distributors, a purge with a killed distributor, and emptied disks: one of four, two of five, and three times two of three. No run was repeated, and no check was changed.
- In two of those three, all nodes had gone down as well and were not ready within 40 s, so the checker declared `lost-voters`. In the third it put the right folders back.
- The salvage of seed 3301 gave up 3,759 mentions, and listed 76 decisions. It ran to its end, with the sources sent again.
- 16 files were damaged at random, in 4 faults, and all healed by themselves. That makes 41 such faults in all checks. The aim is 100.
- No upgrade, restore, hang or drain ran on this code, and no cluster had more than five nodes.
- The runs shared one VM of 32 cores with other work, at a load of up to about 60. The next epoch was 100 s late at most, with two of three disks lost, and 56 s on four or five nodes.

## The check after the merge

It ran on 6 January 2027, after the fixes of that day were merged: 6 judged runs, with 47 faults, 282,981 requests, 157,910 acknowledged mentions and 1,841 epochs.
Every node was its own processes, network and disk, and `--inspect-every` was on. Nothing acknowledged was lost, but for what a salvage gave up and counted, and no answer was wrong. **One limit on time was passed:**

- **P13, seed 3201.** After all five nodes were killed and lost their fetched segments, mentions waited 126 s for an epoch, where the checker allows 120. The machine's load was about 130.
  The processes took 46 s to start and take up the epoch, and 79 s to build it with cold executors. Three workers restarted needlessly, which cost each 14 s:
  they seem to have taken the recovering master's entry for their predecessor as their own (`SparkWorkerMain.exitWhenUnregistered`). The run was not repeated.

These verdicts speak of these runs alone, which had no cuts, splits or emptied disks. The [known issues](../docs/limits.md) break further promises, in circumstances that the runs do not bring about.

| verdict | promises |
| --- | --- |
| **violated** | P13, by the checker's limit on time. The epochs went on by themselves |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P78, P79, P82, P96, P100, P110, P123, P140 |
| held, as far as tried | P1, P129 (losses of power, and no emptied disks); P4, P102 (after damage); P10 (the time is only a figure); P14, P101 (`serve` on a full disk); P15 (kills and hangs, no cuts); P16, P128, P130 (damaged files); P20 (one busy company); P25 (not in every order); P34 (never too early); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P44 (after restarts); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P70, P143, P144 (no proxy); P77 (decisions taken away); P84, P86, P87, P134 (one salvage, without its last step); P91 (killed children, a hung supervisor); P92 (killed distributors); P93, P131 (hangs made epochs up to 76 s late); P109 (a greedy reader at `serve`); P132, P158 (an erasure of 30,500 decisions); P135 (exports); P141 (case, accents and order); P142 (author and note); P147 (erasures) |
| not tried | P2, P19, P21, P31, P45, P58, P60, P67, P69, P73, P80, P81, P83, P85, P88 to P90, P94, P95, P97 to P99, P103 to P106, P108, P111 to P115, P117 to P122, P124 to P127, P133, P136 to P139, P145, P146, P148 to P157, P159 to P162 |
| moot | P107 |

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3201 | J | 5 | 9 | 86,502 | 42,363 | 43 | **progress**, once; **salvage**, by the checker's mistake. It was cut off in its last step, and its record was judged by `check analyse` |
| 3202 | J | `serve` | 9 | 32,374 | 32,715 | 555 | nothing. The time ran out before three faults, and `serve` has no `restore-under-kills` |
| 3203 | K | 4 | 8 | 47,043 | 25,987 | 31 | nothing. The time ran out before two faults |
| 3204 | K | `serve` | 9 | 38,605 | 17,424 | 911 | nothing. The time ran out before one fault |
| 3205 | K | 3 | 8 | 67,734 | 32,907 | 26 | nothing. The time ran out before nine faults |
| 3206 | L | `serve` | 4 | 10,723 | 6,514 | 275 | nothing |

| code | its last commit |
| --- | --- |
| J | Journal: link the fix of a hidden pause |
| K | Cases: a page in a backup, and what recent fixes broke in searches, globs and conflicts |
| L | An abort sees a claim that it cannot read; the first version can read the trail after going back; coref's own revocations outlast a salvage |

- **One check was wrong in seed 3201.** It reported two survivors of the salvage in other entities, though the list named both as `maybe-moved`, with their new ids.
  It now accepts such a line, only for that mention and that very id. On that run's exports, with a stand-in for the feed, it passes, and fails if a line is taken out or altered. It has had no second reader, and no new run.
- That salvage gave up 5,562 mentions and 108 decisions. The run was cut off while the sources were sent again, so their return was not checked. No cluster ran on code later than K, and no salvage on code later than J.
- The master, a worker, an executor, the supervisor and ZooKeeper's leader hung, and the next epoch was 76, 0, 12, 73 and 0 s late. Only with the last did queries fail: 129 of 1,683.
- `3a1c9726` founded the cluster of seed 3203. Its upgrade under kills made an epoch 179 s late. It was then purged through a loss of power, and restored under kills.
- 28 files were damaged at random, in 7 faults, and all healed by themselves. That makes 37 such faults in all checks. The aim is 100.
- The runs shared one VM of 32 cores with other work, at a load of up to 155. So the times say little.

## The check before the merge

It ran on 6 January 2027: seven runs, with 63 faults, 461,334 requests, 234,627 acknowledged mentions and 721 epochs. Every node was its own processes, network and disk.
Nothing acknowledged was lost, but for what a salvage gave up and counted. **Three promises were violated:**

- **P65, in plain use.** For two seconds after a right was given, other nodes answered `/v1/me` and listed conflicts without it (`new-right-not-yet-seen`). Mended in I, where the case and both runs hold.
- **P53 and P134, open in I.** An erasure reached the log but got a 503, so no gateway kept it as an order. Snapshots published it. A salvage then lost its segment and listed the id as `maybe-erased`,
  and the mention was stored when it was sent again. `salvage-forgets-unanswered-erasure` repeats it on `serve`. [Mended since](bugs/salvage/salvage-forgets-unanswered-erasure.md).

These verdicts speak of these runs alone. The [known issues](../docs/limits.md) break further promises, in circumstances that the runs do not bring about: see [their list](#the-known-issues).

| verdict | promises |
| --- | --- |
| **violated** | P53, P134 (seed 3106); P65 (seeds 3104 and 3105, mended since) |
| held | P1, P3, P5 to P9, P11 to P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P52, P54 to P56, P59, P61, P66, P67, P71, P72, P75, P86, P87, P89, P92, P95, P96, P100, P102, P110, P123, P128, P129, P140 |
| held, as far as tried | P2 (cuts, splits and two nodes left); P4, P97, P104 (replaced founders); P10 (the time is only a figure); P19 (two wrong clocks); P25 (not in every order); P34 (the 410 came up to 341 s late, since each new distributor counted the retention anew: [mended since](bugs/epochs/retention-starts-again.md)); P38 (the sum only); P39, P40 (cities only); P42 (one answer in an epoch); P44 (a minority is not ready); P57, P116 (purges); P62 (logs and the trail); P63, P64, P68, P70, P143, P144 (personal tokens, no proxy); P73 (two emptied disks); P76 (under load); P77 (decisions taken away); P84 (one salvage); P90 (splits); P91 (the supervisor killed); P93, P131 (epochs were up to 112 s late); P98 (`lost-voters`); P101 (one full disk); P108 (a hung server); P109 (`serve`); P126 (replaced seeds); P130 (64 files); P141 (case, accents and order); P142 (author and note); P147 (erasures); P157 (two hung servers) |
| not tried | P20, P21, P31, P45, P58, P60, P69, P74, P78 to P83, P85, P88, P94, P99, P103, P105, P106, P111 to P115, P117 to P122, P124, P125, P127, P132, P133, P135 to P139, P145, P146, P148 to P156, P158 to P162 |
| moot | P107 |

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3101 | H | 6 | 14 | 150,998 | 82,279 | 86 | nothing. It ran out of time while it judged, so its whole record was judged by `check analyse` |
| 3102 | H | 3 | 12 | 67,415 | 32,742 | 34 | nothing. The time ran out before seven faults |
| 3103 | H | `serve` | 8 | 12,642 | 9,717 | 483 | nothing |
| 3104 | H | 5 | 9 | 87,448 | 37,065 | 34 | **users**, 55 times. The time ran out before seven faults |
| 3105 | H | 4 | 9 | 65,220 | 32,873 | 37 | **users**, 50 times; **whole**, by the checker's mistake. The time ran out before five faults |
| 3106 | I | 5 | 7 | 48,483 | 23,521 | 25 | **erasure** and **salvage**, by one id. The time ran out before two faults |
| 3107 | I | 4 | 4 | 29,128 | 16,430 | 22 | nothing. The time ran out before one fault |

| code | its last commit |
| --- | --- |
| H | Cases: a folder of the older version has no checked copy of its users |
| I | An upgrade that was given up spoils nothing; a search ignores more marks |

- Only seeds 3106 and 3107 ran on I, and none on later code. The one salvage lost 5,355 mentions, and its survivors kept their ids as promised.
- Seeds 3103 to 3107 had the new clients of `--inspect-every`. **One of those was wrong in seed 3105:** it sent a forbidden mention to a paused node, and gave its user the right before that node woke, which then rightly stored it.
  Such a user now gets no further right, and no check was changed. Only seed 3107 had the mended client, and it has had no second reader.
- Of the kinds that had never run, only the stricter `huge-entity` is left.
- 64 files were damaged at random, in 16 faults, and all healed by themselves. That makes 30 such faults in all checks. The aim is 100.
- A voter, a bookie, two servers and the distributor hung, and three disks froze. The next epoch was 91 s late at most. The other roles last hung in seeds 2803 and 2903.
- The runs shared one VM of 32 cores with other work, at a load of up to 170. So the times say little: the slowest 503 took 6.6 s.

## The check after the fixes

It ran on 5 January 2027, after the bugs of `3a1c9726` had been mended, and repeats a part of [the check during those fixes](#the-check-during-the-fixes).
**Its six runs violated nothing,** in 44 faults, 204,219 requests, 453,112 acknowledged mentions and 934 epochs. Every node was its own processes, network and disk.
**But 27 promises were broken,** each in the circumstances of a known issue of that day, which these runs did not bring about. The verdicts are those of both checks and of those issues.

**The next two tables, and the lines under them, are history.** Some of these issues have been mended since, and others found. [The latest check](#the-known-issues) has those that are open.

| verdict | promises |
| --- | --- |
| **broken** | P3, P9, P12, P13, P15 to P17, P19 to P21, P37, P46, P48, P52, P53, P58, P66, P67, P86, P120, P122, P127, P132, P134, P144, P145, P158 |
| held | P1, P5 to P8, P11, P14, P18, P22 to P24, P26 to P30, P32 to P36, P41, P43, P47, P49, P50, P54 to P57, P59 to P61, P65, P71, P72, P74 to P76, P78, P79, P82, P84, P89, P92, P93, P95, P96, P100, P102, P106, P110, P123, P128, P129, P131, P140 |
| held, as far as tried | P2 (a split, and two bookies); P4 (emptied disks, and one voter replaced); P10 (the time is only a figure); P25 (not in every order); P38 (the sum only); P39 (cities only); P51 (the 409); P63 (with the shared tokens); P73 (two of three disks lost, also with the power); P87 (broken in seeds 2808, 2815 and 7101, and mended since); P88 (one cut); P90 (a split); P91 (the supervisor was not killed); P97 (one voter); P98 (after a loss of power, and `lost-voters`); P101 (`serve`); P103 (a drain that was undone); P104 (two nodes); P108 (the status); P109 (strangers and a greedy reader); P116 (the purge); P126 (no foreign seeds); P130 (clusters); P133 (strangers); P135 (exports); P147 (erasures); P159 (the newcomer) |
| not tried | P31, P40, P42, P44, P45, P62, P64, P68 to P70, P77, P80, P81, P83, P85, P94, P99, P105, P111 to P115, P117 to P119, P121, P124, P125, P136 to P139, P141 to P143, P146, P148 to P157, P160 to P162 |
| moot | P107: there is no bulk load any more |

| broken | how | shown by |
| --- | --- | --- |
| P3, P9, P12, P16, P17, P46, P52, P127 | old copies of three founders serve the past, and lose what they acknowledge | `old-copies-of-the-founders` |
| P48, P66, P134, P144 | a late try without a ticket undoes a revocation | `late-request-without-ticket` |
| P17, P46, P48, P52, P53, P134 | a salvage without the trail undoes an erasure or a revocation | `salvage-without-the-trail` |
| P3, P86 | a salvage gives up intact rows whose footer is lost | `salvage-without-a-footer` |
| P13, P132, P158 | a long chain of "same" holds up the epochs | `chain-outgrows-heap` |
| P20, P21 | a very large entity stops growing while its refit cannot run | `EntityLimitTest` |
| P145 | personal tokens outlast a secret that is changed with the upgrade | `new-secret-with-upgrade` |
| P120 | a stranger opens ZooKeeper sessions, without the derived certificate | `stranger-opens-session` |
| P122 | Spark's pages are plain HTTP | `spark-pages-in-clear` |

At the end of the epochs' numbers mentions are refused until the service is restored with `--renumber`, which breaks no numbered promise unasked.
Where a salvage has lost the feed of changes too, retired ids still answer 404, against P17 and P37. Its list now says so.

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2901 | F | 3 | 8 | 46,467 | 20,391 | 22 | nothing |
| 2903 | F | 5 | 11 | 66,771 | 32,798 | 68 | nothing. The time ran out before `greedy-reader` |
| 2904 | F | 5 | 10 | 50,307 | 81,423 | 31 | nothing. `3a1c9726` founded this cluster, which was upgraded under kills |
| 2905 | F | 6 | 3 | 13,308 | 8,067 | 9 | nothing. Its salvage lost one segment and a part of the log, and listed `redirects` |
| 2906 | F | `serve` | 9 | 20,396 | 304,154 | 787 | nothing |
| 2902 | G | 4 | 3 | 6,970 | 6,279 | 17 | nothing. Its salvage lost one segment, and listed `redirects` |

| code | its last commit |
| --- | --- |
| F | Tables: every numbered row is looked up, and Arrow's durations are refused; the journal lists the bugs; what the fixes cost |
| G | Salvage: an assignment that no entity confirms is listed, or given up if its entity denies it |

- **"Held" says only that these runs did not break it,** and many promises were tried only during the fixes, on older code. Most kinds ran once. "Not tried" speaks of the checker: [the cases](../tests/cases/README.md) and the modules' tests cover many of those.
- **Seed 7101's break of P86 [is mended](bugs/salvage/salvage-moves-survivors.md) in G, and that seed was not run again.** The salvages of 2902 and 2905 were much smaller than those that had failed, and do not test that fix.
  The checker did not yet read the list's new `maybe-moved` lines.
- Seeds 2902 and 2905 were cut down to their salvages for lack of time, and seed 2907 (`huge-entity`) did not run.
  So these kinds had never run: `seeds-replaced`, `empty-disks-without-margin`, `lost-voter-declared`, `hang-voter`, `hang-two-servers`, `freeze-disk-of-node`,
  `full-disk-of-distributor`, `erasures-race-a-purge-pause-bookie` and the stricter `huge-entity`.
- Most of the older kinds were not run again: [the commands](checks-of-0.1.0-commands.txt) show which were.
- In both checks, 56 files were damaged at random, in 14 faults. The aim was 100 such faults.
- All runs shared one VM of 32 cores with other work, at a load of up to 150. So the times say little. The next epoch was 132 s late at most, in the upgrade under kills.
- No corpus had more than 1.1 million bodies, and no cluster more than six nodes.
- The checker's new checks have had no second reader.

### The cases

`cases/run all` was not run whole on that code. Each case of a bug has held on seed 1 with its fix, and many also on seed 2 and with their control.
On the merged code, 86 that need no cluster all held at `59506b91`, and the first 24 of the other 54, the worst first, all held at `7835fe13`. None was run again after a failure.
At `2cbc940f`, on seed 2, 91 of the review's 140 cases ran side by side, and then the first 12 of the others, which are slow or need a cluster. All held.

After the testers' fixes, on seed 1: 91 cases that need no cluster all held at `dc247164`. Of the other 49, 39 held at that commit or at one up to `487b1981`, and the rest were not run.
`rotten-voter-log` first ended in an error of its own, while it read the log that it had damaged, and held when it was run again. The copy in `cases/` has that mended.

## The check during the fixes

It ran on the same day, while the code changed: 11 judged runs, with 111 faults of 58 of the 191 kinds, 627,307 requests, 629,323 acknowledged mentions and 2,875 epochs. Salvages broke two promises:

- P87: the list did not say that redirects were gone, whose ids then answered 404 (seeds 2808, 2815 and 7101). Mended in F.
- P86: two surviving mentions were in other entities, and neither the list nor the feed of changes said so (seed 7101). Mended in G.

| seed | code | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2803 | A | 5 | 14 | 81,209 | 41,507 | 88 | **available**: erasing a mistyped id got 503, three times of five. [Mended](bugs/erasure/erasing-a-waiting-mention.md) in B |
| 1 | A | 5 | 8 | 28,171 | 8,378 | 46 | nothing. This is `checker/test` |
| 2805 | B | 3 |  |  |  |  | not judged: stopped before its first fault, to teach the checker `lost-voters` for two empty voters of three |
| 2806 | B | 3 | 9 | 68,768 | 19,377 | 28 | **progress**, by the checker's mistake: `most-disks-old` waited for acknowledgements with its own writers silenced. Its last six faults did not run |
| 2807 | B | 5 | 20 | 128,234 | 63,923 | 102 |  |
| 2808 | C | 4 | 14 | 77,699 | 37,767 | 116 | **salvage**: 28 redirects were gone, and the list did not say so |
| 2809 | C | `serve` | 18 | 32,606 | 49,894 | 1,322 |  |
| 2810 | D | `serve` | 10 | 26,622 | 9,684 | 606 |  |
| 2811 | D | `serve` | 3 | 12,413 | 312,002 | 430 |  |
| 2812 | D | 3 | 4 | 68,589 | 39,372 | 75 | nothing. Its purges were forced to take many steps, and the time ran out before five of its faults |
| 2815 | D | 6 | 6 | 67,247 | 27,992 | 42 | **salvage**: as in 2808, with 10 redirects. Purges as in 2812; the time ran out before six faults |
| 2816 | E | 5 | 5 | 35,749 | 19,427 | 20 | nothing. `3a1c9726` founded this cluster, which was upgraded under kills. The time ran out before one fault |

| code | its last commit |
| --- | --- |
| A | Cluster: progress is watched, and a process whose disk or supervisor hangs ends itself |
| B | Voters: a cluster has an id and is founded on purpose; empty disks and wrong trees make no quorum |
| C | Serve: replaced segments give up their room sooner on a tight disk |
| D | Journal: the watchdogs under overload |
| E | Salvage: the command gives restarting nodes 30 s before it refuses |

A developer also ran seed 7101, on six nodes and code close to E, with a deposed distributor, a purge and `salvage-three-bookies`. It is not in the counts above, and violated **salvage** twice.

In seed 2803 each role but a following voter hung, three leaders' disks froze, and nothing was healed. The next epoch was 85 s late at most. Its hung master met no new driver, which the fault now ensures.

### The new kinds on `3a1c9726`

A check that cannot fail shows nothing, so some of the new ones were run on the code that had the bugs.

| seed | nodes | faults | requests | acknowledged | epochs | violated |
| --- | --- | --- | --- | --- | --- | --- |
| 2801 | 5 | 10 | 82,671 | 42,567 | 153 | **durable**: overlapping exports destroyed the backup. **progress**: the margin never returned after `damaged-files`. **security**, **available**, **overload**: strangers ended voters, servers and a master and resumed 60 sessions, and a reader closed a node. **users**: 6 of 50 reads had no entry |
| 2802 | 3 | 5 | 36,595 | 15,336 | 57 | **users**: two nodes confirmed changes. **erasure**: `purge --wait` did not return among erasures. **available**: a mistyped id got 503 |
| 2804 | `serve` | 6 | 7,295 | 32,518 | 363 | **shown**: erased and corrected remarks. **progress**: no epoch after `erase-much-decided` |
| 2813 | `serve` | 9 | 23,721 | 7,886 | 576 | nothing, though it was meant to catch a smaller part that keeps the id |
| 2814 | `serve` | 2 | 13,573 | 312,967 | 441 | **progress**: `long-purge` held the epochs for 10 s of its 20 |

These ran there and did **not** fail: `busy-company` and `evidence-against-a-decision`, whose cases do, and `two-swapped-disks`, `erasures-race-a-purge` and `search-disks`.
The other new kinds were not run there, but for those of the review below. Each new check of the record fails in a test of `checker/tests`.
The checker's own test also passed twice on `3a1c9726` before it was made stricter, once without namespaces.

## The review of `3a1c9726`

Fourteen runs with 115 faults, and direct requests, broke 18 of the first 125 promises: P3, P6, P7, P9, P12, P13, P16, P17, P37, P46, P47, P52, P73, P74, P87, P88, P93 and P108, and P53 with P52.
They used a first form of the stricter checks.

| seed | nodes | violated |
| --- | --- | --- |
| 2701 | 6 | passed, though a salvage brought 8 erased mentions back |
| 2702, 2710 to 2712, 2714 | 4, 5, `serve`, 6, 5 | |
| 2703, 2709 | 3 | **progress**: no epoch for 491 s, and for good |
| 2704 | 5 | **erasure**: a salvage forgot 30 erasures |
| 2705, 2706, 2708 | 4, 5, 6 | progress, by those runs' own mistakes. In 2705 a purge held the epochs for 23 s, and a bulk load for 161 s |
| 2707 | 3 | **11 of 24 checks**: two disks were lost, and with them 465 acknowledged mentions and nine epochs |
| 2713 | 5 | passed, though three smaller parts kept an id |

## The check at `3434d469`

The checker of that time reported no violation in 275 faults of 138 of its 139 kinds. **That was wrong as a verdict on the promises:** it let too much pass, and [the review of `3a1c9726`](#the-review-of-3a1c9726) broke 18 of them. The 24 runs had 2.4 million requests, 2.2 million acknowledged mentions,
20,368 decisions made or revoked, 6,332 erasures, 1,402 revoked tokens, 2,686 epochs and 269 verified exports.

We gave these limits then:

- **Two of those runs failed at first, by the checker's own mistakes** (seeds 1913 and 1931). We changed those two checks after seeing them fail, and another reader accepted both changes. Seed 1931 then passed a whole run at `2c3477b9`, on one 32-core VM.
- **One promise was weakened just before, and its check with it** (bug 33). A salvage could bring erased mentions back, and its total then understated the loss by as many. Promise and check are strict again.
- **Epochs can recover more slowly than we aim for,** mostly where Spark's active master was on the lost node: in 2 of 33 losses of one node, and at `962b518`, mostly on four overloaded cores, in 8 of 45.
  Queries and ingest at the other nodes met their aims in all of them. See [the figures](#the-figures).
- **Two earlier checks were lost before they were judged.** The one at `aac46ab` had shown bug 31. The one at `27ee872` had shown a violation and a Python traceback that nobody had examined.
  Every kind has run since, but we cannot show that those two are among the bugs below.
- Most kinds ran once or twice. [Earlier commits](#before-stock-spark) had bugs that took 550 faults to find, so a clean run does not show that none is left.
- The nodes of each run shared one machine. The checks on eight real machines are from before stock Spark.
- The checker's corpora have 1.2 million mentions at most, and its bulk loads 100,000. Bugs 17, 18 and 21 need far more, and were found by [the benchmarks](../bench/README.md).
- One case was known and open, and is [mended now](bugs/voters/rotten-voter-snapshot.md): a leader of ZooKeeper whose tree was wrong could hand that tree to enough followers to
  [outvote the right one](voters-that-are-new-or-wrong.md).

The checker can fail: at `6cdf22f`, `checker/check planted` caught a planted bug for each of the five promises, and one in decisions. At `6416dc7a`, after the checks had learned to excuse erased mentions,
it caught those for durable, whole, fresh and decisions again, and shortly before one in the purge. The other two were not run again.

Each run was `checker/check local` on a VM of its own, mostly with six nodes on six cores, and with TLS between the nodes. An epoch usually took 2 to 7 s. Seed 1918 was `coref serve`, and seed 1932 had nine nodes in three zones.
Clients erased mentions and revoked tokens throughout. [Each run's command](checks-of-0.1.0-commands.txt).

| commit | seeds | faults | violated |
| --- | --- | --- | --- |
| `3434d469` | 1901 to 1912, 1914 to 1918, 1932 | 224 | |
| `3434d469` | 1102, 1602, 1807 and 1818, which had failed before | 40 | |
| `3434d469` | 1913 | 9 | durable: the checker's mistake. The same record passes the mended check |
| `3434d469` | 1931 | 2 | the checker's own aim: it read an entity of 2,455 mentions, beside one of 17,390 |

Spark's masters, workers, executors or driver were the target of 44 faults, 16 were combinations, and 13 were purges. The loss of all fetched segments makes 23. The time ran out before `pause-master`.

- **Seed 1913.** Two erasures got a 200 while only two bookies were up. Both repeated an erasure from 14 s or more before, and the answers said that the mention was already erased. Such an answer is now judged as a read: it has to be true.
- **Seed 1931** followed one mention, which was in the smaller of two entities that merged two epochs later. The fault now reads the largest entity. We stopped its first two reruns for lack of time, while the last snapshot was read. A third, at `2c3477b9`, reached its end and passed.
  Their entities had 19,860 and 19,775 mentions, and no probe had failed. Only the second was judged, as far as it went, which shows nothing about durability or the score. It has one alarm, a 422 for the explanation of an
  ordinary mention. That mention was in the huge entity, so the answer is as documented, and the check was too narrow. It has been mended since.
- A seed decides the faults, but not which segments a salvage loses. So seed 1807 passing, here and at `7b94aaed`, says less about bug 32 than that bug's own test does.

Purges changed a little after that commit. At `6416dc7a`, seeds 1941 and 1942 ran on a shared VM: all four kinds of purge, `pause-master`, a peer without the secret and a salvage. Nothing was violated in their 10 faults.

## The check at `9eeca9cc`

Nothing was lost in 311 faults of 131 of the 133 kinds of that time, but one score was wrong: bug 32.

Each run was `checker/check local --nodes 6` on a VM of its own, with six cores (eight for `huge-entity`), at a load of about 6 to 25. An epoch usually took 1 to 8 s. Seed 1821 was `coref serve`, on two cores.

| commit | seeds | faults | violated |
| --- | --- | --- | --- |
| `9eeca9cc` | 1801 to 1806, 1808 to 1817, 1819 to 1822. Three began with a bulk load | 266 | |
| `9eeca9cc` | 1602 | 19 | |
| `9eeca9cc` | 1807 | 17 | exact: bug 32 |
| `9eeca9cc` | 1102 | 2 | the checker's own aim: its entity had 7,505 mentions, and not 10,000 |
| `9eeca9cc` | 1818 | 3 | progress: the checker's mistake |
| `9eeca9cc` | 1818 again, with that mended | 4 | |

Spark's masters, workers, executors or driver were the target of 47 faults, and 19 were combinations. The loss of all fetched segments, which ends each run, makes 23.
`pause-server` and `kill-every-worker` did not run, since seed 1818 stopped before them.

- **Seed 1602** found bugs 29 and 30, but its list of kinds was not kept. So this is not the same run: it has the kinds that those bugs need, twice. Both are rare races, and the evidence for their mending is mostly their own tests.
- **Seed 1818** takes every copy of a ledger away and puts one back. It chose a bookie that still had the file, though the ledger had been rebuilt elsewhere, and coref asks only a ledger's three bookies.
  Epochs went on as soon as we copied the file to one of those. So the status could say that no copy was left while a former bookie had one: [a bug, mended much later](bugs/salvage/former-bookie.md).
- **Seed 1102** no longer stops the epochs (bug 31), since entities then kept to a limit on their size. That is below the size that the checker wanted. Seed 1822 met the unchanged check with nodes of 12 GiB and the
  same heap for the gateways. On nodes of 4 GiB the checker then asked for 4,000 mentions, which hid [a bug](bugs/accuracy/large-entities-merge.md). It now asks for 99% of the 20,000.

### The lost check at `aac46ab`, and bug 31

The records of seeds 1701 and up, 1602 and 1102 were lost with their machine before they were tallied, so that check is **not judged**. What is known of it is a violation in seed 1102.
That seed then ran on a shared VM of 32 cores:

| commit | violated |
| --- | --- |
| `aac46ab` | progress: decisions on huge entities ran a stage out of memory |
| `b253cf74` | progress: the search merged two huge entities, and that epoch took 305 s. The run was stopped there |
| `20e8b95a` | the checker's own aim: its entity had 4,989 mentions. The longest epoch took 143 s |

## The check at `1ab99ba`

No answer was wrong and nothing was lost in 202 faults of all 130 kinds of that time. But with 21 more faults at `e210c52`, it found two ways to get stuck: bugs 29 and 30.

Each run was `checker/check local --nodes 6 --seed S --kinds ...`, but for seed 1613, which was `coref serve`. **Up to eight ran at once on one VM of 32 cores**, which had
other work too. Its load was mostly 70 to 140, and an epoch usually took 2 to 11 s.

| commit | seeds | faults | violated |
| --- | --- | --- | --- |
| `1ab99ba` | 1209, 1227 and 1401, which had violated entity ids before | 22 | |
| `1ab99ba` | 1601, 1603 to 1606, 1608 to 1615, 1618 | 163 | |
| `1ab99ba` | 1602 | 14 | progress: bug 29 |
| `1ab99ba` | 1607 | 1 | quarantine: the checker's mistake |
| `1ab99ba` | 1607's `failing-mentions`, with the plant mended | 2 | |
| `e210c52` | 1616, 1617: voters with empty and old disks, restarts | 15 | |
| `e210c52` | 1602 again | 6 | progress: bug 30, before the run reached the fault of bug 29 |

In seed 1607 the bisection used up its 16 failures, so the suspects were retried. A retry is a revision, and the plant threw only on new mentions, so the two
planted ones were rightly released. It now throws on both. Bug 29 is a rare race: the evidence for its mending is `RenewingZooKeeperTest`, more than these runs.

**Bug 30.** A new driver registered with the active master. Seven seconds later the former master, which had been paused, registered it too, under another id, just before it
learned that it was deposed. When two nodes were then cut off, the executors were replaced under the second id, and the driver refused them every block.
`distributor.log` says `Client app-... not authorized to read stream`, and the status `Failed to get broadcast_...`. Every attempt at the epoch failed for six minutes, the last
of them after the cut was healed. Queries went on. We then killed the distributor by hand: epochs resumed within 31 s, and the record showed nothing lost or wrong.
By its code it would have resigned after 15 minutes. It then did so after two stages in a row failed with that message. That was tested with a thrown message, not with the race. [A watchdog has replaced it](bugs/spark/driver-registered-twice.md).

## The check at `962b518`

None of the five promises was violated in 246 faults of 126 kinds, in 33 runs. Entity ids were violated twice (bug 26, seeds 1209 and 1227). In seed 1215 the checker expected a loss
to be reported, but its fault had lost nothing; [it was mended](an-outside-check.md#a-fourth-reader-stock-spark-lost-ledgers-upgrades).

Each run was `checker/check local --nodes 6 --seed S --kinds ...`. Seeds 1102 and 1201 to 1229 each had a VM of four cores (six for the hard input), which six nodes overload:
its load was about 20. Seeds 1300, 1301 and 1215 again ran on a shared VM of 32 cores. The kinds were shuffled and dealt out, once each, and twice if they were new since `18a24da`.

| faults | of these kinds |
| --- | --- |
| 64 | Spark's masters, workers, executors and driver, and the active master's node |
| 11 | several faults at once, and old disks with a late voter |
| 13 | every copy of a ledger lost; salvage |
| 12 | upgrades from `f378582` and restores, under kills |
| 12 | hard input, overload and strangers |
| 32 | the loss of all fetched segments, which ends each run |
| 26 | power; empty, old, full, slow, corrupt and destroyed disks |
| 13 | nodes that join, and are drained or lost meanwhile |
| 63 | other roles and nodes killed, stopped, paused, cut off or slowed; splits; wrong clocks |

Each lost node, each addition, drain and wrong clock, and each step of a kind that has several counts as one. Most faults of roles and nodes are timed to
strike in mid-round, or just before or after the publishing step.

### After the changes to epochs, storage and search

On the shared 32 cores. Seed 1401 has an upgrade, lost derived data and two faults in the idle search, with a skewed corpus where the checker now sends a mixed one.
Seed 1402 has the four `idle-*` kinds and no decisions. None of the five promises was violated.

| commit | seed | faults | violated |
| --- | --- | --- | --- |
| `240dc8c` | 1401 | 7 | entity ids, 36 times: bug 27. The idle search published nothing: bug 28 |
| `4dcf6c4` | 1402 | 5 | the checker's own aim: one of four faults struck a pass that found nothing. It now tries up to three corpora |
| `9b68179` | 1401 | 7 | entity ids, 6 times: bug 27 in a refit. Bug 28 |
| `d0cc551` | 1401 | 7 | |
| `a52f332` | 1209 again, and one fault in the idle search | 7 | |

## Bugs found

These are the bugs before the review of `3a1c9726`. [Its own](bugs/README.md) each have a page in the journal.

| | what | mended |
| --- | --- | --- |
| 1 | **After its disk had been full, a bookie silently spoiled copies that it had acknowledged.** Two other disks were then emptied, and one segment had no good copy left in the ledgers. The nodes still had its file | `ccaafbf` |
| 2 | Spark's three ports took requests for streams from a peer without the secret | `a0592b0` |
| 3 | A draining voter never gave up its vote. | `32577f7` |
| 4 | A node that was cut off kept queries waiting for 4 s, and ingest for 6 s | `15ae83b` |
| 5 | The status showed the full margin while a dead node was still one of a shard's two servers, so the next loss failed queries for 6 s | `48ef59b` |
| 6 | A bookie with a damaged id file never started again, and the status did not show it | `48ef59b` |
| 7 | When ZooKeeper's leader heard nobody but was still heard, all nodes gave 503 for 21 s | `5b7fc8b`, `db67f0b` |
| 8 | When its disk filled, all nodes once gave 503 for 49 s. A race, which the same seed did not bring back; the cause is a guess | `ee87946` |
| 9 | After ZooKeeper's leader was drained, the new voter never joined, and the status showed no voters | `f28ff96` |
| 10 | At peak load on one core, a new distributor took up to 46 s to start Spark. Now 9 s | `ea40b04` |
| 11 | Once, after its leader's node was killed, ZooKeeper took 14 s to elect another. [The cause](losing-a-leader-quickly.md) was found by reading | `db67f0b` |
| 12 | A refit that was asked for did not end while ingest went on, once its distributor had been killed | `3af4cde` |
| 13 | **A voter outlived its full disk, with a hole in its log.** After a loss of power it had a wrong tree, and later it led. Epochs stopped for good | `11ffb3e` |
| 14 | **A leader that had once caught up by snapshot sent a follower its log, gap and all.** Epochs stopped for good, in two runs | `f2fb553` |
| 15 | An entity of one mention changed its id, in the epoch in which a decision on it was revoked | `15813f5` |
| 16 | At peak load on one core, a gateway that falls behind lets queries and ingest time out, for minutes at worst | `9d4b3bf`, `d7ee1be` |
| 17 | At 96 million mentions a refit ran executors out of memory, and epochs stopped | `df9d569` |
| 18 | With 3 million mentions on each 8 GiB disk, a day that arrived during a refit filled the disks. Its epoch failed, and was repeated unchanged | [room is rationed](room.md) |
| 19 | Losing a node before a founding or added voter had caught up stalled the cluster. Found by reading | `950a98d` |
| 20 | A leader of ZooKeeper that lost 30 to 40% of its packets kept its post, and paused ingest for up to 25 s. [Now 8 s](losing-a-leader-quickly.md#a-leader-that-loses-packets) | `8910338` |
| 21 | With the disks nearly full, a node was lost. Rebuilding its copies turned every bookie read-only, and epochs stopped for good | [rebuilding waits for room](room.md#a-node-lost-on-full-disks) |
| 22 | An executor that took over 20 s to write one shard's segments could take itself for stuck, and restart. Found by reading | `226b616` |
| 23 | The feed of changes was wrong for an epoch that was taken in several passes: it listed each pass's changes. In seed 801, 242 of 4,428 new entities had too few mentions, and one was in neither snapshot | `18a24da` |
| 24 | Values were compared by their fingerprints alone, and a feeder could have made two of those equal. Found by reading | `a226724` |
| 25 | Decisions on a huge entity stopped the epochs: a pass that was too large was halved, but halving makes no entity smaller (seed 1102 at `3217242`; it passes at `962b518`) | `3792120` |
| 26 | An entity changed its id from one epoch to the next, with the same mentions. No fault is needed | `94ac5be` |
| 27 | The same, in an epoch that was taken in several passes. [The last route](ids-within-an-epoch.md) was found by reading | `3867a0d`, `d0cc551`, `fd1f70a` |
| 28 | The idle search had to gain a share of the score, which decisions swamp. With 87 decisions a slice needed 12,000 nats, and not 200 | `a6619df` |
| 29 | A bookie that started just as its first voter left for good waited for that voter for ever. The node was ready, and the status listed one bookie too few | `e210c52` |
| 30 | **A deposed Spark master registered the driver a second time, and epochs stopped** once the executors were replaced. [See above](#the-check-at-1ab99ba) | `63b5d85` |
| 31 | **Decisions on huge entities ran a stage out of memory,** and after that was mended, a merge of two such entities held an epoch up for five minutes (seed 1102) | `b253cf74`, `20e8b95a` |
| 32 | **After a salvage and the sending of the sources, the score differed from the export's by one decision's weight** (seed 1807) | `7b94aaed` |
| 33 | A salvage that lost erasures brought 10 mentions back, and then reported 1,977 lost mentions for 1,987 (seed 1845, just before the check at `3434d469`) | [much later](bugs/salvage/salvage-revives-erased.md) |

The checker's own mistakes are in [the journal](an-outside-check.md).

## The figures

What the loss of one node costs the clients of the others. The aim: no query fails, p99 stays under 1 s,
ingest resumes within 5 s, and an epoch is late by at most 20 s, or 60 s if it was the distributor. ZooKeeper's leader
may cost 10 s of 503s and 60 s of the epoch. Misses are in bold.

**At `3434d469`**, in [its runs](#the-check-at-3434d469), with 80 queries and 100 mentions a second. The worst of each group.

| lost | faults | failed queries | p99 | ingest paused | epoch late |
| --- | --- | --- | --- | --- | --- |
| a node that led nothing | 4 | 0 | 0.13 s | 3.3 s | 10 s |
| that of Spark's active master | 10 | 0 | 0.04 s | 3.4 s | **34 s**, once |
| the distributor's | 5 | 0 | 0.09 s | 3.3 s | 57 s |
| that of ZooKeeper's leader | 14 | for 4.3 s | 1.70 s | 5.8 s | **65 s**, once; it held the distributor too |

In one of 21 cuts and splits, a query on the minority side waited **3.1 s** for its 503, where the aim is 3 s. Among the faults with no aim, an epoch was 168 s late in an upgrade under kills, and 139 s when a purge lost power.

**At `9eeca9cc`**, in [its runs](#the-check-at-9eeca9cc), with the same load.

| lost | faults | failed queries | p99 | ingest paused | epoch late |
| --- | --- | --- | --- | --- | --- |
| a node that led nothing | 7 | 0 | 0.05 s | 3.4 s | 12 s |
| that of Spark's active master | 9 | 0 | 0.05 s | 4.0 s | **49 s**; one more was 21 s |
| the distributor's | 16 | 0 | 0.06 s | 3.5 s | 44 s |
| that of ZooKeeper's leader | 17 | for 3.9 s | 1.88 s | 6.6 s | 55 s |

In 26 cuts and splits, no query on the minority side waited more than 2.3 s for its 503. Among the faults with no aim, an epoch was 156 s late in an upgrade under kills, and 128 s when a bulk load lost power.

**At `1ab99ba`**, in [its runs](#the-check-at-1ab99ba) on a shared machine, with the same load.

| lost | faults | failed queries | p99 | ingest paused | epoch late |
| --- | --- | --- | --- | --- | --- |
| a node that led nothing | 6 | 0 | 0.04 s | 2.8 s | 18 s |
| that of Spark's active master | 8 | 0 | 0.05 s | 3.5 s | **22 s**, once |
| the distributor's | 9 | 0 | 0.05 s | 3.6 s | 50 s |
| that of ZooKeeper's leader | 8 | for 4.1 s | 1.81 s | 5.5 s | 57 s |

In 17 cuts and splits, no query on the minority side waited more than 2.4 s for its 503. Among the faults with no aim, an epoch was 75 s late with an executor's ports blocked,
up to 91 s with all masters paused and the distributor killed, and up to 169 s with two mentions that make a stage fail.

**At `962b518`**, six nodes on one machine, with 80 queries and 100 mentions a second. The worst of each group.

| lost | faults | failed queries | p99 | ingest paused | epoch late |
| --- | --- | --- | --- | --- | --- |
| *32 shared cores, where an epoch took 4 to 6 s* | | | | | |
| a node that led nothing | 1 | 0 | 0.04 s | 3.1 s | 18 s |
| that of Spark's active master | 2 | 0 | 0.04 s | 3.3 s | **23 s**, once |
| the distributor's | 6 | 0 | 0.04 s | 3.5 s | 41 s |
| that of ZooKeeper's leader | 3 | for 3.9 s | 1.94 s | 4.7 s | 7 s |
| *four overloaded cores, where an epoch took 3 to 20 s* | | | | | |
| a node that led nothing | 5 | 0 | 0.05 s | 3.2 s | **60 s**, once |
| that of Spark's active master | 14 | 0 | 0.06 s | 3.4 s | **57 s**; four were over 20 s |
| the distributor's | 6 | 0 | 0.07 s | 3.4 s | 60 s |
| that of ZooKeeper's leader | 8 | for 4.2 s | 1.93 s | 5.3 s | **74 s**; two were over 60 s, and both held the distributor too |

Only the master can remove a silent executor, so a silent node that holds both costs the election of another master first. In one cut, a query on the minority side
waited **3.1 s** for its 503, where the aim is 3 s.

These have no aim. On the four cores, no query failed in any of them:

| fault | epoch late |
| --- | --- |
| a worker, or the active master, killed | up to 8 s |
| the active master paused or blocked | up to 29 s |
| every executor, or every worker, killed | 26 to 60 s |
| the active master killed, paused or cut off, and the distributor killed | 41 to 71 s |
| the driver paused | 46 and 71 s |
| all masters paused for 38 s, and an executor or the distributor killed | 7 to 85 s |
| two mentions that make a stage fail | 106 and 234 s. In the second the backlog filled, and ingest got 429s |

## Before stock Spark

These were measured with our own scheduler, which recovered sooner.

**None of the five promises was violated in 369 faults of the 90 kinds of that time**: 277 at `6cdf22f` (seeds 801 to 809, 851 and 852), and 92 at `18a24da` (801, and 902 to 907).
Nor was one violated in 16 faults on eight real machines. The feed of changes was wrong once (bug 23). The checker itself
[failed in five runs](an-outside-check.md#a-third-reader-after-a-day-of-changes). Earlier commits did break promises: three runs stopped publishing for good, because ZooKeeper's voters
had come to differ (bugs 13 and 14). On nodes of one core at peak load, some aims were missed in four losses of six.

**Six nodes on one machine**: those runs, four at a time on a 32-core Xeon VM at a load of 40 to 90, with 80 queries and 100 mentions a second. The worst of each group.

| lost | faults | failed queries | p99 | ingest paused | epoch late |
| --- | --- | --- | --- | --- | --- |
| a node that led nothing | 15 | 0 | 0.29 s | 3.4 s | 9 s |
| the distributor's | 26 | 0 | 0.05 s | 4.1 s | 23 s |
| that of ZooKeeper's leader | 28 | for 4.1 s | 2.03 s | 6.8 s | 30 s |

In 44 cuts and splits, no query on the minority side waited more than 3.1 s for its 503; in two it was just over the 3 s. A node that loses packets has no aim, and
can be worse than a dead one: at `25e8909` it made an epoch 53 s late.

**Eight real machines at peak load** (`6cdf22f`, one run, no violation): VMs of one core and 4 GiB. Their network is a tunnel on the same core, and was
shared by 68 machines. Each ran `checker/check inject --period 130 --hold 60`. The load was 2,000 queries and 1,160 new mentions a second, which is 100 million a day, while
the corpus grew from 0.2 to 1.2 million. An epoch usually took 16 s. The figures are of the checker's share of the queries:

    bench/ladder/client $HOSTS --mentions 200000 --days 1 --day-mentions 5000 --warm-up 60 --queries 1750 --pace 1060 --pace-seconds 1055 --no-verify
    checker/check remote URL... --base 0 --mentions 100 --queries 250 --decisions 0.5 --stream-every 100000 --export-every 100000 --seconds 850

| lost | failed queries, of about 17,500 | p99 | ingest paused, at the worst node | epoch late |
| --- | --- | --- | --- | --- |
| a plain node, killed | **21** | 0.3 s | 1.6 s | 5 s |
| the distributor's, killed | 0 | 0.2 s | 1.4 s | 57 s |
| that of ZooKeeper's leader, killed | 369, for 5.5 s | 1.7 s | 5.7 s | 22 s |
| a plain node, cut off | **52** | 0.5 s | 3.3 s | 16 s |
| the distributor's, cut off | **393** | **3.0 s** | **6.3 s** | 53 s |
| that of ZooKeeper's leader, cut off | 873, for 7.3 s | 1.8 s | **11.3 s** | 48 s |

In the three bold counts, one overloaded gateway gave nearly all the 503s. In the largest, that was the node which had come back 70 s before. A node that was cut off refused queries within 2.4 s.

**A node that comes back** is not in that table. If clients ignore `/readyz` and send it a full share at once, it refuses about 20 s' worth of
their queries while its JVMs are cold, and a few get no answer within 10 s (75, 1 and 111 of the checker's, after the three kills).

Runs differ. At `843a7d3`, with under 35 machines on the network for most of the run, the killing of a plain node and of the distributor's met every aim: no query failed, and epochs were 11 and 42 s late.
At `4ac9eba`, before bug 16 was mended and with some 240 machines on the network, the same load lost 5 to 24% of its queries, and ingest paused for 12 to 150 s.
The loss of a node in the catch-up of a large corpus is in [the benchmarks](../bench/README.md).

### Power, partitions and lost machines

On eight such VMs, under `checker/check remote URL... --base 20000 --mentions 500 --queries 400`. One run at each commit, and no violation.

| fault | commit | failed queries elsewhere | ingest paused elsewhere | epoch late |
| --- | --- | --- | --- | --- |
| power lost on three nodes, within three seconds | `6cdf22f`, `18a24da` | 4.5%, 4.6% | 1.4, 2.2 s | 57, 60 s |
| power lost on all | `6cdf22f`, `18a24da` | | | 115, 123 s |
| two nodes split off, for 40 and 30 s | `6cdf22f`, `18a24da` | 0.7%, 0.5% | 3.2, 3.5 s | 24, 21 s |
| three founders' machines destroyed, 85 s apart | `6cdf22f` | 4.5%, 0, 0 | 6.3, 3.5, 3.3 s | 7, 7, 15 s |
| a founder's machine destroyed | `18a24da` | 1.7% | 6.2 s | 10 s |

Which of the destroyed machines led was not recorded. A full disk, one held to 20 operations a second, and clocks set hours apart were last tried on real machines at `db67f0b`:
no query failed, ingest paused for 2 s at most, and epochs were at most 13 s late.

## Every earlier run on one machine

`checker/check local --seed S --nodes N`, most with a part of the kinds. Those up to seed 203 had the optimising compiler off, mostly, and a checker with fewer checks.

| commit | seed | nodes | faults | violated |
| --- | --- | --- | --- | --- |
| `310875a` | 11 | 8 | 20 |  |
| `310875a` | 12 | 6 | 12 | progress: bug 3 |
| `f1ecd08` | 21 | 8 | 15 |  |
| `f1ecd08` | 22 | 5 | 26 |  |
| `f04c69e` | 31 | 6 | 12 | progress: bug 6 |
| `f29c2c1` | 1 | 5 | 7 |  |
| `46ca9be` | 41 | 6 | 15 |  |
| `46ca9be` | 51 | 8 | 20 |  |
| `cadb5d8` | 61 | 5 | 34 |  |
| `cadb5d8` | 62 | 6 | 23 | progress: bug 9; a log with `OutOfMemoryError`: bug 1 |
| `5b7fc8b` | 71 | 5 | 36 |  |
| `7188f04` | 41 | 6 | 24 |  |
| `7188f04` | 81 | 5 | 34 |  |
| `7188f04` | 91 | 5 | 2 | progress: bug 9 |
| `68a57a1` | 101 | 5 | 27 |  |
| `deea3d8` | 111 | 6 | 25 |  |
| `1ba8363` | 121 | 5 | 9 |  |
| `e79fa40` | 1 | 5 | 6 |  |
| `e79fa40` | 131 | 6 | 19 |  |
| `e79fa40` | 132 | 5 | 29 |  |
| `e821ffc` | 201 | 6 | 24 |  |
| `e821ffc` | 202 | 6 | 22 |  |
| `e821ffc` | 203 | 6 | 25 |  |
| `74c4460` | 301, 302 | 6 | 65 |  |
| shortly after `74c4460` | 303 | `serve` | 16 |  |
| `db67f0b` | 304 | 6 | 23 |  |
| `ff3fc2c` | 305 | `serve` | 4 |  |
| `ff3fc2c` | 306, 308, 309 | 5, 6, 6 | 58 |  |
| `ff3fc2c` | 307 | 6 | 6 | progress: bug 12 |
| `3af4cde` | 310, 312, 315, 316 | 5 | 45 |  |
| `497fc2c` | 311 | 6 | 20 | progress, and durable could not be shown: bug 13 |
| `497fc2c` | 313 | 6 | 9 |  |
| `ce2d0a3` | 314 | 6 | 43 |  |
| `8198ee8` | 320, 322, 323, 324, 326, 328 | 6 | 175 |  |
| `8198ee8` | 321 | 6 | 27 | entity ids: bug 15 |
| `8198ee8` | 325, 327 | 6 | 54 | progress, and durable could not be shown: bug 14 |
| `6bb38f0` | 311 again | 6 | 26 |  |
| shortly after `6bb38f0` | 340 to 344, 346, 348 | 6 | 68 |  |
| `4ac9eba` | 401 to 409 | 6 | about 128 | not judged: cut short for the fix of bug 14. None was stuck |
| `f2fb553` | 501 to 509 | 6 | 305 |  |
| `f2fb553` | 321, 325, 327 again | 6 | 70 |  |
| shortly after `f2fb553` | 601 | 6 | 22 |  |
| `7ad2777` | 701 | 6 | 15 | none, but cut short before its last snapshot was read |
| `a4f380b` | 702 | 6 | 16 |  |
| `d94e2e6` | 703 | 6 | 28 |  |
| `b1758d9` | 704 | 5 | 23 |  |
| `25e8909` | 705 | 6 | 15 |  |
| `3217242`, on stock Spark | 22 runs | 6 | 157 | none, by our notes: the logs were lost later |
| `3217242` | 1102 | 6 | | progress: bug 25 |
| `27ee872` | 25 runs | | | not judged: cut short, and the logs lost. One had shown a violation, and one a traceback |
| `962b518` | 1215, 1230, 1231 | 6 | | not judged: cut short, with a first mending of the checker that we gave up |
