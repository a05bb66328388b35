# The checks of release 0.2.0

[The checker](../tests/checker/README.md) ran on 8 January 2027, apart from the work on the product. [The earlier checks](checks-of-0.1.0.md) have a file of their own.
Every node had its own processes, network and disk. Each run was confined to 8 of 32 shared cores. A verdict speaks of its commit alone.

## The runs

| seed | product | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | `dd790299`, after `66293c16` | 5 | 4 | 16,854 | 8,284 | 16 | No violation. It ran before the checker had the checks below |
| 7102 | `dd790299` | `serve` | 3 | 14,875 | 12,238 | 179 | No violation |
| 7103 | `e0ef401e` | 5 | 14 | 62,958 | 28,136 | 80 | No violation |
| 7104 | `e0ef401e` | `serve` | 2 | 7,823 | 1,002,968 | 102 | No violation. It judged no speed |
| 7105 | `f96a0b02` | 5 | 5 | 125,080 | 1,123,712 | 34 | **Failed: stopped before its end,** by a fault of the checker. `durable` could not be shown. No other violation |

    SMALL="--nodes 5 --mentions 20 --queries 20 --inspect-every 2 --set server-java-options=-XX:TieredStopAtLevel=1 --set executor-java-options=-XX:TieredStopAtLevel=1"
    checker/check local --seed 7101 $SMALL --old-coref OLD/coref --kinds upgrade-under-kills
    checker/check local --seed 7102 --nodes 1 --loads 4 --inspect-every 2 --erasures 3 --kinds kill-all,purge-and-power-loss,power-loss-on-all
    checker/check local --seed 7103 $SMALL --loads 2 --jobs 4 --kinds export-outlasts-retention,deposed-distributor-before-publishing,split,slow-node,old-disk,empty-disk,damaged-files,purge-and-kill-distributor,power-loss-on-all,sources-under-kills,restore-under-kills
    checker/check local --at-size --seed 7104 --nodes 1 --backlog 200000 --stall 0 --kinds kill-all,power-loss-on-all
    checker/check local --at-size --seed 7105 --seconds 520 --kinds kill-node-of-distributor,split,empty-disk,pause-node-of-zookeeper-leader,export-outlasts-retention

- No run was repeated. The machine's load was 45 to 170, so the times say little.
- **Seed 7105 got stuck in a wrong step of `export-outlasts-retention`.** The held epoch had outlasted the retention and its distributor, and its export of 1,036,683 mentions had verified.
  The step then streamed the epoch once more, and got a 410. But the export and its two verifications had taken 172 s, the second alone 56 s, and verifying holds nothing. With a retention of 60 s the 410 was allowed.
  The step now comes before the export, right after the hold. That order has not been run, and has had no second reader.
- Before that run was stopped, a script read the streams of epoch 30 into its record, while the clients went on. That epoch holds every mention that was due by then, and the feed names the erasures.
  The run has no settled last snapshot, and never lost all fetched segments. So at a million mentions, P3 is shown in full only on `serve`.
- In seed 7105 the kill of the distributor's node made an epoch 69 s late, where the aim is 60 s. The base was loaded before the first fault, so none struck a first load.
- In seed 7103, 989 requests of 201 loads were acknowledged, 481 of them after a request of a later load, and 118 more ended in doubt. The feed named 432 erased mentions.
  The old service had reached epoch 88, and the restore appeared as epoch 100,667.
- The upgrade under kills left about 140 s between two epochs, which the checker does not count against P13.

| verdict | promises |
| --- | --- |
| held | P3, P5 to P9, P11, P12, P17, P18, P22 to P24, P26 to P30, P32, P33, P35 to P37, P41, P43, P46 to P56, P59, P61, P65, P66, P71, P72, P74 to P76, P110, P123, P140, P175 |
| held, as far as tried | P1, P4, P16, P73, P96, P100, P129, P130 (a loss of power; an old, an empty and a damaged disk); P2, P10, P14, P44, P67, P90, P95 (a split); P13, P15, P92 to P94, P131 (that, kills and pauses); P20 (a hot name); P25, P34, P38 to P40, P42, P62 to P64, P68, P141 to P144, P147 (in part); P57, P116 (purges); P78 to P80, P173, P174 (one restore); P82, P183 (one upgrade); P114, P115, P165, P166, P168 (three tables); P135, P137 (exports); P163, P164 (loads of one revision); P171 (held, and not streamed) |
| moot | P107 |
| not tried | All others. Among the new ones: P167, P169, P170, P172, P176 to P182, P184 to P191. No salvage ran, so salted segments were only written, read and fetched again. [The last runs](#the-last-runs) add `engine=resident` |

## What the checker gained

- **A client for loads.** Sending each load whole and in turn would show nothing, since arrival and number then agree. So slices of several loads wait in one pool, and are sent and retried in any order.
  A row has only four bodies, so that a later load often repeats the stored one. That is the hard case: the repeat changes nothing, and still has to beat an older load that arrives after it.
- **Three older checks leave the rows of loads out,** since those rightly have several bodies under one revision, and may go back to one. The four checks of `loads.py` judge them instead. All other mentions are judged as before.
- **`export-outlasts-retention`** holds an epoch with `?hold=true`. A slow stream would hold nothing at this size, since all of it fits the socket's buffer. For the same reason the checker does not see a purge break a stream.
- **`restore-under-kills` lets the old service go on after the export.** Before, the export was the old service's last epoch, so a number that was used twice could not show.
- **The feed's erasures are read for the whole run.** Before, they were judged only where the streams of two epochs in a row had been read.
- **`--at-size`,** and a base that is sent again after a 429. Before, what was refused of a large base was left out.

## A second reading of the tests that changed

The reading covers the tests, cases and checker files of `66293c16` that had been changed or deleted by `f96a0b02`.

| test | what became less strict |
| --- | --- |
| `late-decision-without-ticket`, `only-try-of-a-removal-comes-late` | Deleted, though the behaviour stays and is stated in the API. They were expected to fail. The control of the first showed that a ticket prevents it |
| `cluster-upgrade` | It no longer takes a right away while a node is down, makes a revoked decision again with a ticket, or draws tickets for users beside a busy analyst. It now runs in every build, on a fixture |
| `old-copies-of-the-founders` | It accepts that the writes are refused, as the new rule for three voters says. Its control ends before the loss of power, which it used to go through |
| `replaced-voter-returns`, the case and the kind | The operator now declares the voter lost first. The assertions are the same |
| `promises-of-serve`, `UpgradeTest`, `restore-under-kills` | "One epoch above the export's" became "any above", which the old, faulty numbering passes too. `RestoreTest` asks for the gap, and `restore-under-kills` does now |
| `random-histories` | It restores with `--above`, so it no longer tries the default numbering |
| `ingest-command-and-kill` | It accepts exit 1 if a mention of its file is in a listed conflict, as the command now promises |
| `SegmentCopiesTest` | Two expected failures now hold for salted segments, and are skipped for older ones, where the limit stays |
| `EntitySearchTest` | A search with a typo may ask 9 shards, where it was 8 |
| `SubEntityExpanderTest` | The test of an entity that is expanded again and again has another workload and bound, for the new rule that settles it in one epoch. It is no fault test |
| `planted/decisions.patch`, `fresh.patch` | They no longer applied, since their code had moved. They apply again; the planted bugs were not run |
| `new-secret-with-upgrade` | It left `cases/ci.txt`. `UsersTest` covers the suspended tokens |

The other deleted tests went with their mechanisms: the emulation of old readings, the guess at an earlier secret, going back from a converted folder, and bulk loads.
No fault test's limits, timing, workload or seed changed otherwise.

The new `./test` selects every class that Maven did, every acceptance file, the checker with the same options and seed, and every case of `ci.txt`. This was read from its code, and not counted in a run.
It adds a limit of 45 minutes for each job. It no longer runs `mvn clean`, but builds a clean copy for Error Prone and the formatter.

## A third reading, and the strictness that was restored

Another reader, who also wrote none of the product, read the tests that changed after `f96a0b02`, and took up the table above.

| test | finding, and what was done |
| --- | --- |
| `export-outlasts-retention` | The new order is as strict. The stream still shows that the hold has lasted, and the export that it verifies. Nothing promises a stream more than one retention after an export |
| `SparkDriverTest` | The test of a silent executor now pauses the master too, which is harder. But it woke the executor before its epoch. The earlier test was put back. Both then went in `185c8235`, with the fix that they tested; its fault is a stated limit |
| `AttemptTest`, `NamePartitionerTest`, parts of `PassPlanTest` and `ClusterStorageTest` | Deleted. The resident fault tests cover more than the first did, and the others went with the log's partitions |
| `test_commands.py`, `MainJobTest`, `ServeTest`, `SubEntityExpanderTest` | `purge --wait` now refuses an older service, and its test says so. The others are as strict under the default engine |
| the two late-try cases | `late-tries` tests what is promised, with and without a ticket, and [the limits](../docs/limits.md#operations) state the rest. It holds, and so does its control |
| `cluster-upgrade` | Its three checks are back. The reader did not run it to its end, and left that to `./test` |
| `old-copies-of-the-founders` | Its control goes through the loss of power again. [It first failed](#the-control-of-the-founders-copies) |
| `promises-of-serve`, `UpgradeTest` | Both ask for a gap of over 100,000 epochs, and the case also for no more than the runbook's formula allows. Both hold |
| the planted bugs | `checker/test` checks that every patch applies. They were not run |

**A wrong guess.** The first `late-tries` asked that a repeated removal stop a late one, as the old case's control said, and failed. That control also fails at `66293c16`: it was left from a fix that was [undone](bugs/users/late-removal.md#what-failed-first).
No document promises it, so the check went.

**"Reconciled gain" in `random-histories`: the check was wrong.** It asked that a query score just as the stored mention does, which [a new source](a-new-source.md) rightly does not.
No answer says which mentions are of a new source. So a difference is allowed only once 1,000 mentions were sent, and only in the three terms that safe evidence cuts.
The case then ends in a refit, and asks each such mention again with no allowance. A fault in those three terms that a refit also mends would now go unseen above 1,000 mentions. This change has had no second reader.

| run at `93e34b01` or just after | verdict |
| --- | --- |
| `SEED=1 BASE=3000 STEPS=25 cases/promises/random-histories` | Holds. Five mentions differed, and agreed after the refit |
| `SEED=2 BASE=3000 STEPS=40 cases/promises/random-histories` | **Fails,** 41 times, on "hit by a name that it lacks". No gain differed after the refit |

In the first example of that failure, a search for similar names to "T. Jozidibe" listed "Vuzitopu Hekahi Ltd", with a score of 74. By the code, the two words fold to one sound but for their first letters, and count as another romanization.
The other 40 were not looked at. The check is older than the search by sound, and would also refuse "Qadhafi" for "Gaddafi". But these two words are no romanizations of one name, so the check was not widened to let them pass.
It stays failing on that seed, and [the limits](../docs/limits.md#queries-and-decisions) say so.

### The control of the founders' copies

| `CONTROL=1 cases/voters/old-copies-of-the-founders`, at `2b9d5abe` | verdict |
| --- | --- |
| with `lost-voters` still set when the two founders return from their copies | **Fails: they served epoch 1 after epoch 2** |
| with that setting removed first, as the operations guide says | Holds. They served nothing for 180 s |

The note that the setting is spent lies on the disk, and went back with the copies. So the two took the third for lost once more, and went on from their past.
The guide says to remove the setting, and not to use it beside a voter that was restored from a copy. So the control was wrong to leave it. But one forgotten step and two old copies give a wrong answer, and [the limits](../docs/limits.md#operations) now say so.
A second reader compared the correction with the guide, and agreed.

## The last runs

Each had five nodes, and ran beside the full tests on 16 shared cores. None judged speed, and none was repeated.

| seed | product | engine | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7106 | `2b9d5abe` | Spark | 10 | 39,490 | 165,304 | 49 | No violation |
| 7107 | `2b9d5abe` | resident | 13 | 73,753 | 80,211 | 972 | **Failed on `progress`,** by a wrong choice of fault. No other violation |
| 7108 | `2b9d5abe` | resident | 6 | 13,157 | 53,847 | 151 | No violation |
| 7109 | `c2d17b41` | Spark | 3 | 13,686 | 25,132 | 17 | No violation |
| 7201 | `c2d17b41` | Spark | 4 | 16,815 | | | No violation |

    LAST="$SMALL --loads 2 --jobs 4 --stall 0 --timeout 400 --backlog 25000"
    checker/check local --seed 7106 $LAST --base 150000 --hot-name 0.02 --stream-every 120 --export-every 3600 --seconds 620 --kinds export-outlasts-retention,kill-distributor,split,empty-disk,pause-node-of-zookeeper-leader,kill-node-of-distributor,restore-under-kills
    checker/check local --seed 7107 $LAST --set engine=resident --base 50000 --stream-every 60 --seconds 840 --kinds kill-executor,kill-node-of-distributor,pause-executor,cut-node,slow-node,pause-node-of-distributor,cut-node-of-distributor,kill-distributor,deposed-distributor-mid-round,split,cut-from-node,deposed-distributor-before-publishing,flapping-node,kill-every-executor,pause-node-of-zookeeper-leader,empty-disk,power-loss-on-all
    checker/check local --seed 7108 $LAST --set engine=resident --base 50000 --stream-every 60 --seconds 220 --kinds pause-node-of-zookeeper-leader,empty-disk,power-loss-on-all,kill-node-of-distributor,cut-node
    checker/check local --seed 7109 $LAST --base 20000 --hot-name 0.02 --seconds 140 --kinds pause-node-of-zookeeper-leader,kill-node-of-distributor
    checker/check local --seed 7201 $SMALL --loads 2 --jobs 4 --stall 0 --kinds kill-distributor,pause-node,empty-disk

- **Seed 7107 asked for `kill-every-executor`, which first waits for Spark's master.** Resident workers have none, so it waited for 400 s while epochs went on, and killed nothing. The checker should skip such kinds under that engine, and does not yet.
  The run still read and judged its last snapshot. Seed 7108 injected the four kinds that were left. No run has killed all resident workers alone.
- Seed 7106 is the first with the new order of `export-outlasts-retention`. The held epoch of 151,305 mentions was streamed again, exported and verified.
- Seed 7109 covers the code that changed after `2b9d5abe`, on Spark only: the withdrawn removal of a silent executor, and two changes for giant entities.
- P192 held as far as tried. P193 to P195 were exercised, but their times and counts of epochs were not judged. `ingest --base` (P196 to P198) was not tried under faults.
- A last reading found two tests that are easier than they were. `nodesLostOneAfterAnotherLoseNothing` now kills its first founder after there is a fourth voter, since `cluster up` waits for that.
  `revisions-outgrow-their-room` gets so few revisions acknowledged that it may miss its bug; nobody has planted the bug to see.

## A reading of the resident workers and of `ingest --base`

A reader who wrote neither tried to make them lose data, answer wrongly or stop. Each run had five nodes on 4 cores of a machine at a load of 50 to 140. None was repeated.

| seed | product | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 7301 | `5c77558f` | 4 | 86,789 | 1,077,463 | 27 | **Failed on `progress`:** mentions waited 182 s for an epoch, where 120 s are allowed. No other violation |
| 7302 | `fad2720e` | 20 | 76,404 | 65,786 | 161 | No violation. It judged no speed |
| 7303 | `595da563` | 9 | 57,171 | 221,770 | 120 | No violation. It judged no speed |
| 7304 | `474f825c`, planted | 1 | 44,068 | 22,457 | 10 | **Failed on `progress`:** two mentions that exhaust the heap were not found within 400 s. `overload` failed too, as that planted bug must make it |

    checker/check local --at-size --seed 7301 --set engine=resident --jobs 4 --seconds 420 --kinds kill-executor,kill-node-of-distributor,pause-executor,deposed-distributor-mid-round,split,empty-disk,pause-node-of-zookeeper-leader,power-loss-on-all
    READ="$SMALL --loads 2 --jobs 4 --stall 0 --export-every 3600"
    checker/check local --seed 7302 $READ --timeout 400 --base 10000 --stream-every 30 --seconds 960 --kinds kill-every-executor,executors-die-while-writes-fail,freeze-two-disks,block-distributor,broken-link,purge-and-kill-distributor,pause-every-executor-and-kill-distributor,deposed-distributor-wakes,refit-and-kill,all-disks-full,pause-successor-and-distributor,block-executor,paused-distributor-loses-workers,corrupt-segments-in-use,hang-every-executor,idle-interrupted,salvage-one-shard
    checker/check local --seed 7303 $READ --timeout 600 --base 200000 --hot-name 0.05 --stream-every 120 --seconds 780 --kinds base-under-kills,pause-executors-at-any-stage,split,power-loss-on-all,empty-disk,search-disks
    checker/check local --seed 7304 $READ --timeout 400 --failing-name 'Planted Hoard' --kinds failing-mentions     # with planted/failing-stage.patch

- **Seed 7301 is the first run of a cluster with a million mentions that reached its last snapshot.** That held all that was acknowledged, after every node had lost its fetched segments, and its export verified. `--seconds` cut off the last five kinds.
  The long wait followed the restart of all nodes: 80 s until a distributor was elected, and 91 s for an epoch whose tasks each got about 5% of a core.
  The reader was running a case on the same four cores at that time, which was a mistake. So starvation is the likely cause, but no run has shown that the limit holds at this size.
- In seed 7302, `block-distributor` drew a brief fault, so it did not show that a distributor without workers makes way.
- In seed 7303 three clients sent the base. The distributor was killed in the first epoch, and later a worker, the distributor's node and two of the clients. The first model was of all 200,000, and in the end no disk had an erased mention.
  Moved shards caught up 15 times, on up to 33 stages, with the same rows and mail.
- **In seed 7304 no epoch came for 453 s, and ingest paused for up to 124 s.** The workers' lack of memory was recognized, and in the end just the two mentions were in quarantine. No query failed, and nothing was lost.
  But each step of the bisection kills a worker, and many took about 25 s. A build and other checks shared the cores. A worker that died just after one failure also failed the next, innocent stage. This is open.

### What was found

The reading of the workers' code found no loss and no wrong answer. These findings are in the base load, and were shown on `serve`.

| case | what went wrong | state |
| --- | --- | --- |
| `base-resumed-beside-a-feed` | After a kill at 7% and three mentions of a feed, the same command was refused (P197) | Mended in `e1415618` |
| `base-with-late-parts` | Of parts with 20%, 50% and 30%, sent in turn, the last was refused (P197) | Mended there |
| `base-with-revisions` | Six revisions of each of 15,000 mentions counted as 90,000, so the base never ended. F1 was .969 against .972 | Mended there |
| none any more | After one erasure, a complete service no longer refused `--base` (P198) | The refusal was removed, since it caused the first two |
| `base-that-is-given-up` | After the first mend, a model of a base that never came whole was kept under a steady feed. F1 was .955 against .973 | Mended in `1d21fa83` |

All four cases hold at `d5f78ac2`, with one seed. Their controls were not run.

**Suspicions that were wrong.** An interrupted task cannot close a segment for the other tasks, since `FileBytes` uses a channel that ignores interrupts.
No serializable class of a stage or an exception declares a field of a type that `ObjectCodec` refuses; lambdas were not scanned. A killed worker's spilled files go when it starts again. A base that was divided by type had the F1 of a whole one, .972.

**A gap in the checker.** Its faults strike within a second of an epoch's start or end. So shards caught up only five times in seeds 7301 and 7302 together.
`pause-executors-at-any-stage` closes that gap, and every run now fails if a log says that two runs of a task differed.

**Another gap: a loss of power also took the logs,** which are not synced. So their search for secrets, for a lack of memory and for differing tasks saw little from before it, in every run with that fault.
Seed 7303 thus does not show that no attempt failed on a difference. The logs are now copied before the power is cut. That change has not run on a cluster, and has had no second reader.

**Not tried.** Mail that takes two hops, which needs over 24 nodes. A worker that collects garbage for longer than its peers wait. A restore, an upgrade and a stage that throws, under the checker on resident workers. A first load of a million under faults.

### The tests that replaced those of Spark

This covers `fad2720e` and `01fc5f7e`. The cases and Java tests were read, and not run. Seed 7302 ran eight of the new or changed kinds.

| test | verdict |
| --- | --- |
| the checker's kinds for a master, now for the next candidate; `kill-every-*`, `pause-every-*`, `deposed-distributor-wakes` | As strict. Lengths and expectations are the same |
| `executors-die-while-writes-fail`, `executor-never-removed`, `read-only-worker-folder`, `paused-distributor-loses-workers` | Stricter: they also ask that every worker is back, or that epochs go on |
| `block-distributor` | As strict. A distributor has no port now, so its calls are dropped instead |
| `pause-supervisor`, `block-supervisor`, for Spark's worker | As strict with four nodes or more. With three they ask for no epoch during the fault, which fits a node that may end itself |
| `unauthenticated-peers`, `strangers-endless-frames` | As strict for the ports that are left. Any byte after the challenge counts as served |
| `frozen-disk`, `paused-supervisor`, `forgetful-bookie-index`, `promises-of-a-cluster`, `MainJobTest`, `WithoutNodeTlsTest` | As strict. Only checks of Spark's ports, pages and files went |
| `driver-registered-twice`, `passed-over-executor-stays`, `spark-pages-in-clear`, the tests of Spark's masters and settings | Deleted with their mechanisms |
| `SparkDriverTest` | **Less strict.** It met a lack of memory, a stage that throws and full disks in real JVMs. The workers have tests of each, but in a simulation, where an exit code is made up |
| `old-copies-of-the-founders`, and the kinds that declare a voter lost | As strict, and the case's control is stricter: it no longer removes a setting |

### A second reading of "reconciled gain" in `random-histories`

**The change of `14faaf4f` is justified, and is not as strict.** `Model.summarizeQuery` counts all evidence on purpose, while a stored mention of a new source has only the safe evidence, so the old check asked for something untrue.
The bound of 1,000 mentions is the model's own, and the three terms are those of the name and the fields, which `SafeEvidence` cuts. Below that bound, in all other terms, and after the last refit, it is as strict as before.

Two things can now go unseen. The allowance covers every mention, also one that the model was fitted to, so a stale weight in those terms passes if a refit mends it. And with over 40,000 mentions there is no last refit, so nothing is asked again.
To close the first, the case would have to note which bodies each finished refit had seen, and allow them nothing. That was not done.

## A short reading of the registers, small epochs and a day's first stage

A reader who wrote none of them had about a quarter of an hour, so this is a first look. The product was `123bdea4`, on 4 shared cores. No run judged speed, and none was repeated.

| seed | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 7401 | 5 | 6 | 36,129 | 15,785 | 103 | No violation. `--seconds` cut off the last four kinds |
| 7402 | `serve` | 2 | 4,672 | 4,428 | 116 | No violation |
| 7403 | 4 | 2 | 8,190 | 4,919 | 9 | No violation. The logs from before the loss of power were kept |

    checker/check local --seed 7401 $READ --timeout 400 --stream-every 30 --seconds 330 --kinds kill-server,pause-zookeeper-leader,cut-node-of-zookeeper-leader,voter-with-old-disk,purge-and-kill-distributor,power-loss-on-all,voter-with-empty-disk,pause-server,split
    checker/check local --seed 7402 --nodes 1 --mentions 20 --queries 20 --inspect-every 2 --stall 0 --export-every 3600 --kinds purge-and-power-loss,power-loss-on-all
    checker/check local --seed 7403 $READ --nodes 4 --kinds power-loss-on-all

- Seed 7401 had 243 erasures and 44 revoked tokens. None of 342 queries failed while ZooKeeper's leader was paused. One of 2,171 failed while its node was cut off, so P211 did not quite hold; the cause was not looked for.
- **Old folders.** `serve` of `66293c16` and of `5c77558f` was killed with 101 mentions published and 200 waiting. The new version had all of them. The 100 that were compared kept their entity ids, and the 300 that were not erased were found by their e-mails.
- **The new queries.** On those folders, a filing, links, a profile, a timeline, a search by value and a screening each showed one mention. None did after its erasure or after the purge, and each refused a wrong token. A token without `read` was not tried.

**The reading found no fault.** It covered the registers, the table of users, the log's forwarder and writer, the manifests' pages, prepared merges and the tentative cut. These suspicions were wrong, by the code:

| suspicion | why not |
| --- | --- |
| A shared token skips the read of the users, and so gets a stale epoch | Only the admin token skips it, and that reads the epoch by itself |
| A late copy from a log writer undoes an erasure or a decision | Only entries with mentions are forwarded, and their order against erasures does not matter |
| A merge that was prepared before a purge is adopted after it | It is found only by the very segments that it read, and is never on a disk before that |
| Retiring an epoch deletes pages that a held one needs | The chain of each held epoch stays |
| A burst that resumes counts as a failed attempt | `EpochBuilder` lets that exception pass |

**Neither read nor tried:** following the members by events, the placement's changes, and concurrent writes of segments, beyond what these runs did by themselves. The directory of changes needs over 64 shards.
**Read, but not tried:** a log writer that is killed or paused on purpose, and merges in the background, which need larger shards. No cluster's folder of an older version was opened.

| changed test | verdict |
| --- | --- |
| logs are copied before a loss of power (`d5f78ac2`) | Stricter for the search of logs. The nodes are stopped first, and copying syncs nothing. It gives the kernel a moment more to write unsynced data, which could hide a loss only by chance |
| `acknowledgements_count_the_mentions` | As strict. It leaves out only a command's requests, whose printed count is probed |
| `aReaderThatIsCutOffAnswersNothingFromWhatItKnew` | Deleted. `RegisterFaultsTest` asks the same of real voters, for the users too |
| `ClusterStorageTest`, large manifests | Two manifests have 200,000 segments where they had 250,000, and the assertions are alike. It injects no fault |
| `ClusterStorageTest`, a lost table of users | **A little less strict.** It now announces the loss to the registers, in place of the reload of restarted voters, which it does not test |
| `ManifestTest` | Its tests of deltas went with them. `aDeltaIsWholeAfterARestoreOrADivision` and `aDeltaRefusesAnotherManifestOfItsPreviousEpoch` have no successor there or in `ClusterStorageTest`, though `continuesChain` has the same rules |
| `PurgeTest`, `RunningCluster`, `BookieStorageTest`, `VoterFaultsTest`, `planted/fresh.patch` | As strict. The first also searches for a filing's id |

## The check of the final code

A reader who wrote none of the code ran these, two at a time on 12 cores of a machine at a load of 50 to 180. No run judged speed, and none was repeated.
All used the default store of segments. The first two tried what the reading above had left out.

| seed | product | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7501 | `59b2bb09`, after `66293c16` | 5 | 9 | 33,387 | 13,017 | 126 | No violation |
| 7502 | `59b2bb09`, with 128 shards | 5 | 8 | 76,479 | 29,957 | 75 | No violation. `--seconds` cut off the last two kinds |
| 7503 | `bf03a50c` | 5 | 6 | 33,413 | 212,651 | 106 | No violation |
| 7504 | `bf03a50c` | 5 | 6 | 15,631 | 8,096 | 64 | No violation |
| 7505 | `fad9ced1` | 5 | 5 | 12,198 | 6,931 | 62 | No violation |
| 7506 | `fad9ced1` | 3 | 3 | 7,627 | 4,299 | 8 | No violation |
| 7507 | `fad9ced1` | 5 | 4 | 4,889 | 4,414 | 8 | No violation |
| 7508 | `fad9ced1` | 5 | 3 | 9,847 | 5,717 | 36 | No violation |

    FINAL="$READ --timeout 400 --stream-every 30 --seconds 600"
    checker/check local --seed 7501 $FINAL --old-coref OLD/coref --kinds upgrade-under-kills,pause-server,logged-reads-and-a-kill,voter-with-empty-disk,lost-voter-declared,split
    checker/check local --seed 7502 $FINAL --kinds replaced-voter-returns,erasures-race-a-purge-pause-server,kill-all,export-outlasts-retention,pause-server,split
    checker/check local --seed 7503 $FINAL --timeout 600 --base 200000 --hot-name 0.05 --stream-every 120 --kinds base-under-kills,pause-executors-at-any-stage
    checker/check local --seed 7504 $FINAL --kinds kill-distributor,power-loss-on-all,empty-disk,old-disk,pause-node
    checker/check local --seed 7505 $FINAL --seconds 200 --kinds kill-node-of-distributor,power-loss-on-all,empty-disk,full-disk
    checker/check local --seed 7506 $READ --nodes 3 --timeout 400 --stream-every 30 --kinds two-empty-disks
    checker/check local --seed 7507 $FINAL --kinds restore-under-kills
    checker/check local --seed 7508 $FINAL --kinds damaged-files,pause-node-of-zookeeper-leader

- The checker has no option for the number of shards. Seed 7502 ran from a copy of it, with `self.shards = 128` in `testbed/cluster.py`. So its epochs had the directory of changes.
- **In seed 7502 two purges held up epochs for 35 and 52 s,** with under 10,000 mentions. In the first, one `RewriteShardsStage` took all 128 shards, and the slowest tasks had about 60 ms of CPU in 1.3 s. What they waited for was not looked into.
- Ingest paused for 7.4 s in the split of seed 7501, and for 6.2 s when the distributor's node was killed in seed 7503. The aim for one lost node is 5 s, or 10 s if it has ZooKeeper's leader. The record does not say whether it had.
- In seed 7503 moved shards caught up 14 times, on up to 34 stages, with the same rows and mail.
- Before `fad9ced1` the supervisor wrote no `node.log`, so only the runs from seed 7505 on searched that file.

**Not tried.** The replica store. A million mentions, and the limits that `--stall` sets, so the failure of seed 7301 is still not explained by a run. Over five nodes, and `sources-under-kills`.

### A second reading of four changed tests

The Java tests were read, and not run.

| changed test | verdict |
| --- | --- |
| `aReaderThatIsCutOffAnswersNothingFromWhatItKnew`, now in `RegisterFaultsTest` | **Stricter in two ways, and less strict in one.** It has real voters, and covers the users. But the old cut took no time, while `kill` sleeps for 20 ms and lists all processes twice, so a shorter lease would pass. `RegisterSimulationTest` catches a planted lease of 20 ms, but ends at `RegisterReader`. Neither would catch one in `EpochPointerReader`. It has none, by its code |
| `declare_lost_if_most`, `replaced-voter-returns`, `lost-voter-declared` | As strict. The kills, the waits and the expectations are the same, and the command must also exit with 0. It is given to one node, where every node had the setting |
| the port `REPLICAS` in `RunningCluster.attackEveryPort` | As strict as at `5c77558f`. The sets must be equal, so it also fails if that port is open under the default store. **But no test of `./test` attacks that port,** since this one runs on the default store unless `COREF_SEGMENT_STORE` is set |
| P198 | **Weaker, on purpose, and marked so.** A mistaken `--base` on a service that is not empty was refused, and now adds its mentions as a plain `ingest` would. The admin right and the 409 for a sample stay. `aServiceThatIsNotEmptyTakesAnyPartButNoSurvey` asks for that 409 and for the counts of mentions and entities, but does not compare the model |

## The cases outside `./test`, without Spark

One run each, on seed 1 and a busy machine.

| | hold | not judged, or not finished | fail |
| --- | --- | --- | --- |
| the 65 that can start a cluster, at `400143a1` | 60 | `promises-of-a-cluster` lacked the Python client; `many-tokens` was stopped after 22 minutes | 3 |
| the other 236, at `bf03a50c` | 66 | four need an older build, and one the network. The rest were not reached | 0 |

- `rotten-journal` and `rotten-log-of-a-follower` failed because no supervisor wrote `logs/node.log`. That is mended, and the second is now in `./test`.
- `random-histories` found a reconciled gain that differed from the explanation's in the prior, by 6/1024 of a nat. A new source's name is capped, and the prior between two sources depends on the names' weights, so this may be as designed. The case was left as it is.
- `short-history` failed once in `./test`, and then on 4 of 42 other seeds, with a `spread` that differed in the same two answers. The case was wrong. In a mention without `attrs`, further fields are evidence, and its query had left them out.
  It now sends them, and still asks for equal gains. We first suspected a race, since the failed run was under load.

## A reading of the replica store

A reader who wrote none of it read all of `cluster/replicas` at `17fa6628`, with the collector, the purge and the drain, and then the change that made it the only store. The verdict was that it may be that.

| finding | how it was shown | state |
| --- | --- | --- |
| No node is told of an unpublished epoch's files, and nothing counted them before the publish. So a disk that was replaced in a long epoch was called whole without them | `disks-replaced-in-a-long-epoch`: at `17fa6628`, two of five files were published on one disk, though each disk was replaced at the full margin | Mended by `UnpublishedCopies`. The case holds, and the log shows that two files were copied again |
| Nothing refused a node that had missed the upgrade. Its bookie would take every segment for a deleted ledger | `old-version-after-the-migration`: at `17fa6628` a node of `66293c16` was let into ZooKeeper. **It deleted nothing,** but only because it could not confirm three voters' disks | Mended by another password. The case now also asks that the node is no member |
| After a split, a shared file's owners could change with no new version of the plan. Two sets of owners could then vouch for each other | By reading. There were no splits yet | The store's author had just mended it |

Three runs of these cases showed nothing, by their own faults. The first of the long epoch held at `17fa6628`, since each pass rewrote its small segments; it now has 5 MB of random text on one shard.
Another was not judged, since the distributor took up only a third of the request. And the case of the old node at first did not ask whether that had joined.

| suspicion | why it is wrong, by the code |
| --- | --- |
| A node's request for a discard deletes the files of an attempt under way | It is taken only between two attempts, and the idle search keeps no files from one turn to the next |
| A deposed distributor misleads an empty disk | The disk follows it, but its verdicts stay true, and the successor knows its term |
| A new archive of the trail is taken for garbage | It is registered before its first byte, and the registry is read again after the confirmation |
| A migration deletes a ledger whose bytes are only in the journal | A node follows no orders until its journal has been replayed |
| One disk counts twice, under two names | A folder refuses any other address than its own |

**Open.** Only a line in the manual guards a bookie's heap against a long retention under a steady feed, and that process also keeps the log.
**Not tried:** over 32 nodes, where models are relayed, and a migration of over 30,000 mentions.

### Why a restart of all nodes took so long

Three earlier runs failed `progress` after one: by 126 and 176 s on the replica store, and by 182 s in seed 7301. This time the CPU time of every process was sampled each 2 s.

| `lose-all-segments`, five nodes on six cores | until a distributor | until an epoch | CPU of the nodes | the cores were idle |
| --- | --- | --- | --- | --- |
| seed 7601, 15,000 mentions, quick compiler | 28 s | 40 s | 226 s | 5% |
| seed 7606, 1.1 million mentions | 35 s | 62 s | 358 s | 1% |

Thirty JVMs start at once, and the cores are busy throughout, so nothing waits for a timeout or for the store.
The failed runs had four cores, and shared them with a Maven build, a case or other work. With a third of four cores, 226 s of CPU take 170 s, and with half, 358 s take 179 s. That is an inference: their logs are gone, and they were not repeated.

### The tests that changed

These were read, and not run.

| test | verdict |
| --- | --- |
| `BookieFaultsTest`, on a stream in place of a blob; `BlobFaultsTest` | As strict. Two assertions of the set-up went, that a read fails once all copies are gone. One test now waits for both reports of a loss, where the first had to bring both |
| `StorageFaultsTest`, the two tests of a missed zone | **Less strict.** They use streams. No test on real nodes has a segment that misses a zone while all zones are up |
| `StorageFaultsTest`, a write that is lost before its third disk | It loses a model in place of a segment, which has no znode any more. `disks-replaced-in-a-long-epoch` and the simulation cover segments |
| the tests of deferred syncs, preferred bookies and `UnderReplicatedCount` | Deleted with their mechanisms |
| `ClusterStorageTest`, a purge | It no longer asks that a cached copy of a newer blob stays. That costs a fetch, and no promise |
| `replicas-take-over-ledgers`, `replicas-follow-the-nodes`, `restore-of-many-chunks`, `VoterFaultsTest`, `EpochLoopTest` | As strict. The first now begins with an older release |
| `attackEveryPort`, `ResidentClusterTest`, `SalvageTest`, `ReplicaSimulation`, `SilentLeaderCheckTest` | Stricter: they add the replicas' port, splits, shared files, and a candidate that is cut off |
| `ResidentEpochsTest` | Stricter by a split. Of the new tables it leaves out only the epochs' times |

**P198 was weakened, and that is justified.** As first listed, it refused `--base` on a service that is not empty. No release had that refusal, and it contradicted P197.
A mistaken `--base` now stores what a plain `ingest` would, and keeps the model, so nothing is lost.

**P97 was weakened too,** by the grace for nodes that hold much. Their segments can have two copies for five minutes, where it was 30 s. The list says so.

## Splits, backups and the changes of mentions

The same reader ran these on six cores, with the replica store. None was repeated. Only seeds 7601 and 7606 judged speed.

| seed | product | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7601 | `17fa6628` | 5 | 19 | 75,543 | 27,512 | 642 | No violation |
| 7602 | the replica store alone, before it landed, after `66293c16` | 5 | 10 | 28,647 | 29,649 | 177 | No violation |
| 7603 | `96753c2b` | `serve` | 3 | 7,570 | 22,525 | 133 | No violation |
| 7604 | `3472160d` | 5 | 8 | 21,811 | 106,980 | 46 | **Stopped before its restores,** by a fault of the checker. No violation until then |
| 7605 | just before `6b04b6cf` | 5 | 10 | 24,082 | 28,184 | 164 | **Failed: `coref cluster restart` restarted nothing.** Stopped before its second restore, by a fault of the checker |
| 7606 | `d7018102` | 5 | 17 | 64,597 | 1,125,684 | 136 | **Failed on `changes`,** by a wrong check. No other violation |
| 7607 | `55badcbb` | 5 | 18 | 60,812 | 111,217 | 260 | No violation |
| 7608 | `ff31d33f` | 4 | 2 | 21,347 | 187,951 | 30 | **Failed on `progress`,** by a wrong kind of fault, and so ran no salvage. No other violation |
| 7609 | `ff31d33f` | `serve` | 3 | 795 | 3,492 | 19 | No violation |
| 7610 | `ff31d33f` | 4 | 5 | 3,792 | 3,897 | 7 | No violation |
| 7611 | `ff31d33f` | `serve` | 1 | 3,948 | 212,136 | 12 | **Failed on `progress`,** since no epoch merged. No other violation |
| 7612 | `ff31d33f` | 3 | 1 | 8,592 | 108,765 | 29 | **Failed on `progress`,** in the same way. No other violation |

    REST="$SMALL --loads 2 --jobs 4 --export-every 3600"
    checker/check local --seed 7601 $REST --set segment-store=replicas --timeout 400 --stream-every 30 --seconds 900 --kinds foreign-disk,damaged-files,corrupt-bookie,purge-and-power-loss,purge-and-kill-distributor,record-ledgers-away,two-swapped-disks,erasures-race-a-purge-pause-bookie,full-disk-then-power-loss,slow-disk,drain-interrupted,power-loss-among-outages,stale-disk-among-outages,gone-from-nearly-full-disks,search-disks,salvage-three-bookies
    checker/check local --seed 7602 $REST --old-coref OLD/coref --timeout 400 --stream-every 30 --stall 0 --base 20000 --seconds 420 --kinds upgrade-under-kills,two-empty-disks,old-disk-after-purge,logged-reads-and-a-kill,add-and-drain,search-disks
    checker/check local --seed 7603 --nodes 1 --mentions 40 --queries 30 --inspect-every 2 --loads 2 --erasures 2 --follow-every 0.5 --jobs 3 --stall 0 --export-every 3600 --kinds purge-and-power-loss,evidence-against-a-decision,kill-all
    SPLIT="$REST --shards 3 --backlog 10000 --follow-every 1 --stall 0"
    checker/check local --seed 7604 $SPLIT --base 100000 --hot-name 0.02 --stream-every 90 --kinds schedule-backups,double-shards-and-kill-distributor,backup-under-kills,double-shards-and-depose-distributor,restore-earlier-backup,restore-last-backup
    checker/check local --seed 7605 $SPLIT --base 20000 --timeout 200 --stream-every 60 --kinds schedule-backups,double-shards-and-purge,backup-under-kills,restart-cluster,restore-earlier-backup,restore-last-backup
    checker/check local --seed 7606 --at-size --jobs 6 --shards 6 --backlog 8000 --queries 40 --follow-every 2 --timeout 400 --seconds 900 --kinds base-under-kills,double-shards-and-kill-distributor,large-epoch,backup-under-kills,grow-and-lose-disks,restore-earlier-backup
    checker/check local --seed 7608 $SPLIT --nodes 4 --base 150000 --backlog 15000 --set idle-search=off --timeout 150 --stream-every 3600 --kinds double-shards,merges-interrupted,salvage-one-shard
    checker/check local --seed 7609 --nodes 1 --mentions 40 --queries 10 --follow-every 1 --jobs 2 --stall 0 --timeout 60 --export-every 3600 --kinds double-shards,entity-decisions-and-power-loss
    checker/check local --seed 7611 --nodes 1 --base 200000 --backlog 15000 --set idle-search=off --mentions 20 --queries 10 --jobs 3 --stall 0 --timeout 90 --stream-every 3600 --export-every 3600 --kinds merges-after-a-day
    checker/check local --seed 7612 $SPLIT --nodes 3 --base 90000 --set idle-search=off --timeout 90 --stream-every 3600 --kinds merges-after-a-day

The commands of seeds 7607 and 7610 are [below](#a-final-check-of-20-minutes).

- **Seed 7605 found a bug.** A backup's upload and a call of the restart had the same code, so the command always exited 1. It is mended in `72066f4a`, and held in seed 7607.
- **Seed 7606 is the first to load a million mentions under faults, and to keep the limit of 120 s at that size.** The shards doubled twice. A backup had all 1,081,589 mentions that were acknowledged before it, and its snapshot with the changes since was the restored one.
- **Its three violations were 410s during the first load,** for epochs up to 15. `changes_are_kept` allowed none once a span had been answered, but [the manual](../docs/changes.md) and P238 allow them until the load ends.
  The check now allows them up to the epoch in which the base is due, here 29, and finds nothing in the same record. [A second reader](#a-second-reading-of-the-last-changes-to-tests) has judged that change.
- The faults of the checker: seed 7604 asked for a route that does not exist, and seed 7605 gave a restored service the old one's target, which was rightly refused.
  In seed 7604 one `coref backup` also exited 1, since the power failed before its first request. That kind now makes the request itself, and asks that every struck backup is made.
- **Seed 7608 meant to interrupt the merges after a day, and missed them.** They came after 50 s, took 108 ms, and changed no figure. The kind then waited for another such epoch, though no merge was due.
  `merges-after-a-day` replaces it, with the same assertions and without the interruption, so no run has seen merges abandoned. [A second reader](#a-second-reading-of-the-last-changes-to-tests) has judged that change.
  Seed 7611 tried it on `serve`, whose shards the checker does not know. Its day had only 1,500 mentions a shard. The kind now needs a cluster.
- **Seed 7612 failed too.** [Later runs](#why-one-day-is-followed-by-no-merges) correct our guess here. Its day had 6,000 mentions a shard, as in seed 7608, and no epoch merged within 115 s.
  By the code, a day leaves merges only if it writes 2 MiB a shard, which is 350 bytes for each of those mentions. So the day was probably too small, but the record has no bytes to show that.
- In seed 7603 the warehouse reached 122 of 132 epochs, with 21,137 added, 5,272 moved, 449 revised and 94 erased mentions.
- **Not tried:** P235, P239, P242 to P244, P246, P250, P254, P255, P257 to P260, P262 and P263. A salvage after a split. `old-version-after-the-migration` since it asks about membership, and the controls of both new cases. Days of 3% in a row at a million mentions; one of 36,000 was struck. No bug was planted for the new checks; their tests alter a record.

## The cases outside `./test`, on the replica store

Of 309, 221 ran at `ff31d33f` or `a815ba49`, on seed 1, mostly with the quick compiler, at a load of up to 220. **216 held at once,** 21 of them on clusters.
The 88 that were not reached are mostly those on clusters, on Spark, and with large inputs.

| the other five | result | at `17fa6628` |
| --- | --- | --- |
| `rotten-large-row` | **Not judged, and open.** The damaged file was not merged in 80 parts of 10,000 revisions. Probably each counts as a day, and puts its merges off until an idle time that never comes. That was not confirmed | Holds, after 37 parts |
| `chain-outgrows-heap` | **Failed:** no epoch in 45 s. It held in a second run, at the later commit, which does not explain the first. The load is the likely cause | Failed alike |
| `old-segment-without-a-footer` | Not judged. The file that it damages is from before the upgrade, and all 2,000 mentions are still read | The same |
| `slice-replaces-a-table` | Fails, [by design](bugs/backups/slice-replaces-a-backup.md) | The same |
| `promises-of-serve` | Nothing was broken. It was stopped after ten minutes while it added 10,000 users, and `idling` and `quarantining` did not run | Not run |

Three changed tests had a second reader. `ResidentEpochsTest` had left out only a new table, and now compares that too, but for its times.
The stalling server in `test_commands.py` is as strict: it only accepts `?hold=true`.
`NodeSpeedsTest` is as strict on a heavy shard, but **less strict** on a slow node, which has 20 stages to show where it had one. That follows the new rule. It has no test of starved or absent nodes.

## A final check of 20 minutes

It needs root and six cores. Give it new seeds, and judge a failure before you run it again.

    FINAL="--mentions 20 --queries 20 --inspect-every 2 --loads 2 --follow-every 1 --jobs 4 --export-every 3600 --stall 0 --timeout 400"
    FINAL="$FINAL --set server-java-options=-XX:TieredStopAtLevel=1 --set executor-java-options=-XX:TieredStopAtLevel=1"
    checker/check local --seed 7607 $FINAL --nodes 5 --shards 3 --base 90000 --hot-name 0.02 --backlog 10000 --stream-every 120 --kinds schedule-backups,restart-cluster,double-shards-and-depose-distributor,backup-under-kills,backup-and-purge,tune-and-power-loss,split,grow-and-lose-disks,restore-last-backup,restore-earlier-backup
    checker/check local --seed 7610 $FINAL --nodes 4 --kinds entity-decisions-and-power-loss,restore-last-backup

The first took 16 minutes, and the second 3.

## The final check at `fba028c1`

Another reader, who wrote none of the product or the checker, ran these once each, two at a time on ten cores. The whole of `./test` shared the machine, at a load average of up to 220, so speed was not judged.

| seed | what | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7701 | the first command above | 5 | 18 | 63,758 | 113,078 | 257 | No violation |
| 7702 | the second | 4 | 5 | 5,441 | 4,507 | 8 | No violation |
| 7703 | `merges-after-a-day`, after 14 days of 10,000 mentions | 3 | 2 | 13,010 | 303,421 | 105 | No violation |
| 7704 | the same, after one day of 15,000 | 3 | 1 | 10,855 | 46,052 | 31 | **Failed on `progress`,** as expected, since no epoch merged. No other violation |

Seed 7701 restored the last backup and an earlier one, both under kills. In seed 7702, decisions on entities bound 32 and 91 mentions, and held through a loss of power. So did an erasure and a revocation after them, and a restored backup had the same bindings.
**Not tried:** such decisions while other clients write, or in a split of the network. The checker makes them only after its clients have stopped.

`promises-of-a-cluster` held at `845cc621`, in a network of its own. A first start had ended at its imports, for lack of pandas.

### Why one day is followed by no merges

    DAYS="--nodes 3 --shards 1 --mentions 20 --queries 10 --follow-every 1 --jobs 3 --stall 0 --stream-every 3600 --export-every 3600"
    DAYS="$DAYS --set idle-search=off --set server-java-options=-XX:TieredStopAtLevel=1 --kinds merges-after-a-day"
    checker/check local --seed 7703 $DAYS --base 160000 --backlog 40000 --timeout 300
    checker/check local --seed 7704 $DAYS --base 30000 --backlog 20000 --timeout 200

No option sets the size of the day, so a throwaway script replaced the kind's one `burst` by those days. Its assertions were unchanged.

**The kind is wrong to expect merges after any one day.** Writing 2 MiB a shard only makes the idle distributor look for merges. It publishes an epoch only if one is due, which takes a deep tier, or 30% of garbage on ample disks.

- In seed 7703 each day wrote 3.9 to 12 MB, and merged nothing. The small epochs between them first merged after the sixth day. Epoch 98 came 50 s after the last write's, took 97 ms, and kept the mentions, entities and score. Its export verified.
- Seed 7704 was meant to tell the two explanations apart. Its day wrote 5.5 MB, and no epoch merged within 200 s. The log has no failed or abandoned merges. But a refit followed the day and rewrote the derived tables, so this run is weaker evidence than the code.

As committed, the kind still sends one day, and so can fail on a sound service. It should send days until merges are due. No run of the checker has seen merges abandoned.

### A second reading of the last changes to tests

| test | verdict |
| --- | --- |
| `changes_are_kept` | Looser only by what the manual and P238 allow. Only `base-under-kills` records a base, so all other runs are judged as before. An `earliest` after the base's due epoch still fails, and a test shows that |
| `merges-after-a-day` | **Less strict** than `merges-interrupted`. Its assertions are the same, but nothing interrupts the merges. `CHECKS.md` says so |
| `VoterFaultsTest` | As strict. The new session only writes the set-up, and the faults and the assertion are the same. The test of a leader without followers calls another method, and still expects a refusal |
| `SilentLeaderCheckTest` | Stricter. The old one demanded the bug, that a candidate who hears only itself deposes the leader. Now two voters of five must not depose it, and three must, on the same 200 seeds |
| `purge-after-lost-list` | Unchanged, and it held on seed 77. The product changed: a purge gives up an unreadable list of losses after 35 s of waiting, and not 75. So a shorter outage can cost that report, but no data. The comment on `Purger.LIST_ATTEMPTS` still says "over a minute" |
| `BlobFaultsTest`, both reports | **Slightly less strict.** The first report may now lack a lost file. The final set must still be exact |
| `StorageFaultsTest`, a write that is lost before its third disk | **Narrower.** It is as strict for a model, but no longer loses a segment. In `./test` only `ReplicaScenariosTest` does that, on simulated nodes, since `disks-replaced-in-a-long-epoch` is not in `ci.txt` |
| `RestoreTest`, in `845cc621` | As strict. Its exact counts rose by one, for the decision on entities that the trail now has |

## At size, with decisions on entities and shared writers

A reader who wrote none of the product ran these on 4 to 12 cores, at a load average of 50 to 190. Only seeds 7803, 7808 and 7809 judged speed.

| seed | product | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7801 | `a6152dde`, after `66293c16` | 5 | 9 | 76,838 | 1,043,894 | 230 | No violation |
| 7802 | `a6152dde` | `serve` | 3 | 3,659 | 3,750 | 37 | No violation |
| 7803 | `a6152dde` | 4 to 8 | 11 | 137,272 | 226,661 | 47 | **Failed: `coref cluster restart` gave up,** and mentions waited 144 s after a restart of all nodes |
| 7804 | `12a3ecc4`, after `a6152dde` | 5 | 1 | 29,639 | 70,981 | 555 | **Failed on `progress`,** by a fault of the checker. No other violation |
| 7805 | `edea9fb2` | 5 | 13 | 61,518 | 81,353 | 359 | **Failed on `erasure`:** a revoked decision named an erased id. No other violation |
| 7806 | `29b38e78`, with a check of its own rows | `serve` | 6 | 22,410 | 132,628 | 422 | **The same** |
| 7807 | `29b38e78` | 3 | 4 | 16,726 | 425,125 | 58 | No violation |
| 7808 | `4986b9d8` | 4 to 8 | 10 | 67,667 | 178,482 | 167 | **Failed on `erasure`,** as seed 7805. No other violation |
| 7809 | `b8899b69` | 5 to 6 | 19 | 72,650 | 1,176,764 | 230 | **The same** |
| 7810 | `b8899b69`, after `a6152dde` | 5 | 18 | 78,817 | 123,966 | 265 | **The same, and failed on `restore`:** after a salvage, one mention changed its entity |
| 7811 | `282bec8d` | 5 | 4 | 14,088 | 9,827 | 22 | No violation |

    QUICK="--set server-java-options=-XX:TieredStopAtLevel=1"
    BOTH="$QUICK --set executor-java-options=-XX:TieredStopAtLevel=1 --export-every 3600"
    GROW="$BOTH --nodes 4 --shards 4 --base 120000 --hot-name 0.02 --backlog 40000 --queries 40 --loads 2 --follow-every 2 --entity-analysts 3 --logged-searches 4 --stream-every 300 --timeout 600"
    FEED="$BOTH --nodes 5 --base 15000 --backlog 10000 --mentions 150 --queries 20 --loads 2 --follow-every 2 --entity-analysts 4 --logged-searches 8 --stream-every 90 --stall 0"
    checker/check local --seed 7801 --at-size $QUICK --old-coref OLD/coref --shards 5 --backlog 100000 --mentions 50 --queries 20 --follow-every 2 --timeout 500 --stall 0 --kinds upgrade-under-kills,old-disk,slow-node,damaged-files,purge-and-kill-distributor,drain-interrupted
    checker/check local --seed 7802 --nodes 1 --mentions 20 --queries 10 --entity-analysts 6 --logged-searches 5 --inspect-every 2 --stall 0 --export-every 3600 --follow-every 1 --kinds kill-all,power-loss-on-all,double-shards
    checker/check local --seed 7803 $GROW --kinds grow-without-stopping,split
    checker/check local --seed 7804 $FEED --shards 5 --timeout 400 --old-coref OLD/coref --kinds upgrade-under-kills    # its further kinds were not reached
    checker/check local --seed 7805 $FEED --shards 32 --timeout 200 --kinds lose-shared-writers,split,power-loss-and-two-empty-disks,only-two-bookies,pause-executors-at-any-stage,erasures-race-a-purge-pause-server,pause-node-of-zookeeper-leader,voter-with-old-disk
    checker/check local --seed 7806 --nodes 1 --base 60000 --hot-name 0.05 --backlog 20000 --mentions 300 --queries 15 --decisions 4 --erasures 3 --loads 2 --entity-analysts 6 --logged-searches 3 --inspect-every 3 --stall 0 --stream-every 60 --export-every 3600 --follow-every 1 --kinds busy-company,evidence-against-a-decision,double-shards,purge-and-power-loss,tune-and-power-loss,erase-what-is-shown
    checker/check local --seed 7807 $BOTH --nodes 3 --shards 2 --base 100000 --backlog 40000 --mentions 20 --queries 6 --follow-every 4 --stall 0 --timeout 200 --stream-every 3600 --set idle-search=off --kinds merges-interrupted
    checker/check local --seed 7808 $GROW --kinds grow-without-stopping
    checker/check local --seed 7809 --at-size $QUICK --shards 6 --backlog 8000 --mentions 150 --queries 30 --follow-every 2 --entity-analysts 4 --logged-searches 4 --timeout 400 --kinds base-under-kills,days-under-faults,rebalance-under-faults,split,double-shards-and-power-loss,slow-disk,slow-node,corrupt-segments-in-use,backup-under-kills
    checker/check local --seed 7811 $BOTH --nodes 5 --shards 5 --base 5000 --backlog 10000 --mentions 60 --queries 15 --follow-every 2 --entity-analysts 10 --logged-searches 4 --stream-every 45 --stall 0 --timeout 240 --kinds slow-node-of-distributor,split,slow-node-of-zookeeper-leader

Seed 7810 is described [below](#the-final-check-after-these-changes). Seeds 7801 and 7809 are the first at a million mentions with a migration, a purge, an old disk, damaged files, a slow node or disk, days in a row, and faults during a rebalancing.

### What was found

| finding | state |
| --- | --- |
| A revoked decision on an entity went on listing an erased mention's id in `apart`. It kept no text, and standing decisions were right. It took an erasure after a revocation, which the earlier check never made | Mended in `713279a9`. On `serve`, such a decision then listed no id, and was the same after an export and a restore |
| `coref cluster restart` exited with 1 at one slow answer. Its first question to each node was the only call that it never repeated | Mended in `baf234d9`, and held in seeds 7808 and 7810 |
| A distributor on a node that ran a tenth of the time kept its post, and an epoch was 99 s late. It also left out a sound node as slow | Changed in `15e236b6`. In seed 7811, which was far smaller, an epoch was 13 s late |
| Draining the node of ZooKeeper's leader gave a 503 at every node for 3 s | **Open,** and in [the limits](../docs/limits.md#operations) |
| A salvage revoked a `same` whose other mention was lost. The survivor stayed in the unrelated entity, in two settled snapshots. The restore of a later backup then moved it to its own, so one id of 109,075 and the score differed (P249) | **Open.** Probably the salvage does not sample that entity again, and the restore does when it replays old revocations. That was not confirmed. Without a salvage or decisions, a restore right after a day was exact on `serve` |
| By reading: a small epoch that stopped after one round for a feed said `settled`, which weakened P161 | Removed in `8719e60c` |
| By reading: a new distributor does not know that merges are owed, so they wait for the next day | Open. It costs only disk |

**Growing without stopping.** Seed 7803 had 42 processes on four cores, which they saturated: an epoch took 11 s, mentions waited up to 65 s, and 445 of 90,425 requests failed. Seed 7808 repeated it with the mended restart, on twelve cores, and drained no leader.
Its work took 247 s. A mention waited 2.5 s in the median, and 12.8 s at most, until the epoch in which it was due. No query and no ingest failed at a sound node.
**But five decisions and five erasures of 52,928 requests got a 503** while a voter restarted, so the aim that none fails is missed. The speed of a day on eight nodes against four was not measured.

**Merges.** `merges-interrupted` replaces `merges-after-a-day`. Merges take a tenth of a second here, so a timer misses them, as in seed 7608. The kind now lets the workers run in steps of 5 ms, and holds them once a merged file appears.
In seed 7807 no merge was due after 14 days, which a refit had followed, nor after 20. After 26 the distributor was killed in one. A mention ended the next, every worker was killed in the third, and the fourth left the figures as they were.

**Faults of the checker.** Seed 7804 waited for a conversion between two versions of one format, and so never started its warehouse either. The kind now waits only if the format differs. That change and `merges-interrupted` have had no second reader.
The first check of decisions on entities would have missed a lost one. Its own tests showed that, and seed 7802 was judged again.

| change that was read | suspicion | outcome |
| --- | --- | --- |
| One writer of positions | A late or repeated update takes effect after a seal | No: it names the znode's version. A stale one fails its whole transaction, which costs only time |
| A reader keeps its last row, and patches are made from it | A stage that changed that array would lose its own write | The build of seed 7806 compared each row with a copy, and none was changed. 400,000 random patches applied rightly |
| Postings wait for a further pass | A search misses a postponed mention that is revised or erased | With the limit lowered to 64, paged searches by a hot name and a hot address matched the assignments after each of four days |

The rewritten manual was read against the list of promises. No promise was found missing, but P177, P178 and P208 are only in the changelog.

### Second verdicts

| test | verdict |
| --- | --- |
| `SyntheticCorpusTest` | **Less strict:** 8% of mentions must share a name, where it was 10%. No spread over seeds is recorded. It is no fault test |
| `EpochResolverTest` | **Less strict:** the trial has 4,000 unlike mentions to notice, where it had 2,500. It is no fault test |
| `purge.py`, `cluster-upgrade`, `LogForwarderTest`, `planted/forward.patch` | As strict. Code was renamed or moved |
| `salvage_and_restore.py` | Stricter: it compares the bindings too |
| `OtherLedgers.java` | As strict. As many uploads are registered, where the replica store now keeps them |
| `ReplicaSimulation` | Stricter by shared files. Renaming its nodes changed a hash that chooses owners, and so each seed's history. It passes with the old names too |
| `BlobFaultsTest`, `SegmentFaultsTest` | As strict as on ledgers again, and stricter on bytes. The second waits 5 s, in which the product assumes that no disk is replaced |
| `ShardTest` | Stricter than before, with 33 layers for 35, and more keys and draws. Still looser than the 23 from before days put their merges off |
| `WatchdogTest` | Its hung disk went with a method that only the test called. `freeze-disk-of-distributor` held in seed 7810 |
| `old-segment-without-a-footer`, `RollingRestartTest` | Stricter: every segment with mentions is damaged, and one more call loses its answers |

**Not tried:** a salvage or a restore of an export at a million mentions, decisions on entities that disagree, P270, P271, and a cluster whose shared writers are no voters. No stalling leader of ZooKeeper was seen to resign: that of seed 7811 had run for only about two minutes. No bug was planted for the new checks; their tests alter a record.

### The final check after these changes

It needs root and twelve cores. `OLD` is a built checkout of `a6152dde`. Give it a new seed, and judge a failure before you run it again.

    checker/check local --seed 7810 --old-coref OLD/coref --nodes 5 --shards 8 --base 60000 --hot-name 0.02 --backlog 10000 \
      --mentions 100 --queries 20 --loads 2 --follow-every 2 --inspect-every 4 --entity-analysts 4 --logged-searches 5 \
      --stream-every 150 --export-every 3600 --jobs 4 --stall 0 --timeout 240 \
      --set server-java-options=-XX:TieredStopAtLevel=1 --set executor-java-options=-XX:TieredStopAtLevel=1 \
      --kinds upgrade-under-kills,lose-shared-writers,double-shards-and-depose-distributor,split,record-ledgers-away,slow-node-of-distributor,purge-and-power-loss,restart-cluster,salvage-one-shard,restore-last-backup

Seed 7810 took 16 minutes beside the whole of `./test`. It had `freeze-disk-of-distributor` in place of the slow node, and expected the revoked decision's failure. While the salvage's finding is open, the restore can fail in the same way.

### The final check's run, and further second verdicts

A second reader, who wrote none of the product or the checker, ran that command once with a new seed. It took 12 minutes on twelve cores.

| seed | product | nodes | faults | requests | acknowledged | epochs | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7812 | `1d11a49e`, after `a6152dde` | 5 | 18 | 58,424 | 104,852 | 446 | **Failed on `restore`** (P249). The other 27 groups had no violation |

After the salvage, the restored assignments were not the backup's, and the two scores were 92,064,966,254 and 92,065,018,252.
That is the symptom of seed 7810, for which this build had no fix. The mentions that differ were not looked up, so the same cause is likely but not shown. The run says nothing about any later fix.

| test | verdict |
| --- | --- |
| `merges-interrupted` | Stricter than `merges-after-a-day` on safety: it keeps the figures, the changes and the export, and adds two kills and a mention. It allows 32 days before merges are due, where the old kind wrongly demanded them after one. Its first comparison may compare an epoch with itself, but the last cannot |
| `upgrade-under-kills` | As strict where the status's `format` differs, and no kill or later check is gone. With one format, as in seed 7812, it need not interrupt any conversion. **One gap:** that label omits `words`, and the lower of `generations` and `directory`. If only those changed, the kind would not insist on a conversion |
| `WatchdogTest` | As strict for what the product runs. Only the test called the removed method. The supervisor sends heartbeats only after its probe of the disk returns, and a child without them must still end. A hung disk itself is left to the checker's `freeze-disk-of-distributor`, which `checker/test` does not name |

These changes were read, and no loss or wrong answer was found. No test was aimed at them.

| change | suspicion | outcome |
| --- | --- | --- |
| `b56144f2`, the cuts of the last large entity | A stale or erased answer | No: a hit needs the same model object, and every byte of the row that the request has just read. Its methods are synchronized. An erased value can stay in the server's memory until another long row replaces it |
| `cf1eff58`, the revoked `different` | Two workers rewrite one entity | No: an entity is in one pair at most, and a pair's entities get no other message of freed mentions |
| The fast path of `EpochPointerReader.read` | An older epoch is returned | No: every call still asks a majority. It returns the known value only if that very value is confirmed, and the floor is at its epoch |
