# The cases outside CI, on a new seed

`./test` runs only the cases of `ci.txt`. The other 297 had not been run together since the folders moved. We ran each once with `SEED=40417`, up to ten at a time, on 32 cores with a load of 70 to 180.
260 ran on `2cb2c6cc0`, and the last 37, of the themes `clusters`, `commands`, `security`, `spark` and `accuracy`, on `d357c581c`.

**288 held and 9 did not. None showed a lost mention.**

| case | what it showed | cause | what we did |
| --- | --- | --- | --- |
| `earlier-backup-forgets-its-tuning` | `coref restore` got a 400 from a service of 0.2.0 | **A bug.** It always sent two fields of 0.4.0, which 0.3.0 does not know either | It sends them only when they are used. The case holds |
| `days-of-prose-lag-behind` | F1 .032 below resolving from scratch, with .02 allowed | **A known bug** | It was [mended meanwhile](days-that-divide-an-entity.md), and the same seed holds on `d357c581c` |
| `placeholder-across-a-restore` | 944 entities, with 948 needed. Its control gave the same | One identifier had 14 sampled holders, and 16 list it. That happens on one seed in six | [Replaced](bugs/restores/placeholder-across-a-restore.md) by a comparison with a twin. The model's page names the sampling |
| `promises-of-serve` | Its last part was refused a decision | It filled the quarantine with a chain that is too large for the heap, which [is now refused](bugs/decisions/chain-beyond-the-heap.md) | That part restores an export with a quarantine, and makes the same two checks. It holds. The other parts had held |
| `backup-outlives-the-cluster` | A 403 in its set-up | Downloads now need the right `export` | Its user gets that right. It holds |
| `promises-over-time` | It did not start | It looked for the checker in its former folder | Mended. It holds on `07c7bc968` |
| `spark-in-cluster-mode` | Not judged | We had not set `SPARK_HOME` | It holds with pyspark 4.3.0 |
| `replaced-voter-returns` | Its first request got 503s | Before its fault, two nodes' processes and the third node got SIGTERM within a second. The case sends none, and we did not find the sender. The two voters then waited for the third, as they should | Run once more, unchanged. It held |
| `chain-outgrows-heap` | No epoch in 45 s | Too little CPU: see below | Nothing |

## The 45 seconds

A copy of `chain-outgrows-heap` without the limit measured the time from the last decision to the snapshot that holds it. The two builds ran side by side, at a load of about 95.

| build | seconds | of CPU | that its threads waited for a core |
| --- | --- | --- | --- |
| 0.3.0 | 32, 33 | 28, 29 | 106, 94 |
| `2cb2c6cc0` | 61, 20 | 48, 20 | 117, 60 |

Epochs never stopped, and the threads waited two to four times as long as they ran. [The case has failed so before](bugs/decisions/chain-outgrows-heap.md#the-cases-45-seconds).
But one run needed 48 s of CPU, which one whole core would not have given in time. Two runs do not tell whether the builds differ.
The unchanged case then ran once on a quiet machine, with the same seed, on `1da122009`. It held, and took 47 s with its set-up.

## Random histories

| seed | build | set-up | steps | answers | differences |
| --- | --- | --- | --- | --- | --- |
| 40417 | `2cb2c6cc0` | `serve`, as one of the 297 | 100 | 39,979 | none |
| 40418 | `2cb2c6cc0` | 3 nodes, splits | 150 | 60,624 | none |
| 40419 | `2cb2c6cc0` | `serve`, splits | 200 | 77,663 | **one exit code** |
| 40420 | `07c7bc968` | `serve`, splits, begun in 0.3.0 | 120 | 46,496 | none |
| 40421 | `d357c581c` | 4 nodes, splits | 80 | 26,811 | none |
| 40422 | `fa0e9a090` | `serve`, splits | 100 | 39,349 | none |
| 40423 | `fa0e9a090` | `serve`, splits, begun in 0.3.0 | 80 | 31,112 | none |

The one difference was a `--replace` that exited with 1. Its service had been killed, and took up to 29 s to return, while a single URL that has never answered gets 10 s.
That cause is inferred from the service's log, since the case dropped the command's output. It now prints that, and gives its commands `--retry-for 300`.

## Cases that could not run by themselves

Eighteen cases needed an earlier release in `OLD`, and seven did not say which. Each now builds its own. `promises-of-a-cluster` now finds the checkout's Python client.

## Once more, after the changes to ids and to the search

83 of the cases ran again on `fa0e9a090`, with the same seed: `serve-of-each-release` for 0.2.0 and 0.3.0, and the shorter ones of `upgrades`, `epochs`, `accuracy`, `erasure`, `restores`, `tables` and `decisions`. All held.
No case here ran on a later commit, and most of those on clusters ran before the last changes to the workers and their mail.

## Not run

The controls, and the variants that a case offers by a variable, such as `LONG=1` and `BY=purge`. `many-tokens` took 51 minutes, which is more than the 30 that `tests/cases/run` allows by default.
