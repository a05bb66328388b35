# The checks of release 0.2.0

[The checker](../checker/README.md) ran on 8 January 2027, apart from the work on the product. [The earlier checks](checks-of-0.1.0.md) have a file of their own.
Every node had its own processes, network and disk. Each run was confined to 8 of 32 shared cores. A verdict speaks of its commit alone.

## The runs

RUNS

## What the checker gained

- **A client for loads.** Sending each load whole and in turn would show nothing, since arrival and number then agree. So slices of several loads wait in one pool, and are sent and retried in any order.
  A row has only four bodies, so that a later load often repeats the stored one. That is the hard case: the repeat changes nothing, and still has to beat an older load that arrives after it.
- **Three older checks leave the rows of loads out,** since those rightly have several bodies under one revision, and may go back to one. The four checks of `loads.py` judge them instead. All other mentions are judged as before.
- **`export-outlasts-retention`** holds an epoch with `?hold=true`. A slow stream would hold nothing at this size, since all of it fits the socket's buffer. For the same reason the checker does not see a purge break a stream.
- **`restore-under-kills` lets the old service go on after the export.** Before, the export was the old service's last epoch, so a number that was used twice could not show.
- **The feed's erasures are read for the whole run.** Before, they were judged only where the streams of two epochs in a row had been read.
- **`--at-size`,** and a base that is sent again after a 429. Before, what was refused of a large base was left out.

## A second reading of the tests that changed

The reading covers the tests, cases and checker files of `66293c16` that had been changed or deleted by `READ`.

| test | what became less strict |
| --- | --- |
| `late-decision-without-ticket`, `only-try-of-a-removal-comes-late` | Deleted, though the behaviour stays and is stated in the API. They were expected to fail, and their controls showed that a ticket, or a repeated removal, prevents it |
| `cluster-upgrade` | It no longer takes a right away while a node is down, makes a revoked decision again with a ticket, or draws tickets for users beside a busy analyst. It now runs in every build, on a fixture |
| `old-copies-of-the-founders` | It accepts that the writes are refused, as the new rule for three voters says. Its control ends before the loss of power, which it used to go through |
| `replaced-voter-returns`, the case and the kind | The operator now declares the voter lost first. The assertions are the same |
| `promises-of-serve`, `UpgradeTest`, `restore-under-kills` | "One epoch above the export's" became "any above", which the old, faulty numbering passes too. `RestoreTest` asks for the gap, and `restore-under-kills` does now |
| `random-histories` | It restores with `--above`, so it no longer tries the default numbering |
| `ingest-command-and-kill` | It accepts exit 1 if a mention of its file is in a listed conflict, as the command now promises |
| `SegmentCopiesTest` | Two expected failures now hold for salted segments, and are skipped for older ones, where the limit stays |
| `EntitySearchTest` | A search with a typo may ask 9 shards, where it was 8 |
| `new-secret-with-upgrade` | It left `cases/ci.txt`. `UsersTest` covers the suspended tokens |

The other deleted tests went with their mechanisms: the emulation of old readings, the guess at an earlier secret, going back from a converted folder, and bulk loads.
No fault test's limits, timing, workload or seed changed otherwise.

The new `./test` selects every class that Maven did, every acceptance file, the checker with the same options and seed, and every case of `ci.txt`. This was read from its code, and not counted in a run.
It adds a limit of 45 minutes for each job. It no longer runs `mvn clean`, but builds a clean copy for Error Prone and the formatter.
