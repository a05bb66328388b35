# Digests pin what an epoch computes

**The problem.** At `1622d81b` no test pinned a result. One empty stage in `Rounds` made `serve` publish 23,607 entities as settled where `verify` found 37,637, and only an export showed it. `ResidentEpochsTest` compares two runtimes, but both run the same stages. The coming work on speed will reorder and fuse those stages.

| option | result |
| --- | --- |
| Compare two runs of the service | The same four files gave 24,706, 24,699 and 24,685 entities, since timing decides the cuts |
| Compare `resolve` before and after | It is repeatable, but has no query index, no change log, no passes and no split |
| Call `EpochBuilder` with fixed cuts | It skips the loop's own choices, such as when a refit or a split begins |
| **Run the real loop, and append each step just before a snapshot is published** | The next cut then holds the whole step. Chosen |

**Only the fit depends on a clock.** It runs in the background, and an epoch with mentions does not wait for it. So the test holds its next step back until a refit is rescoring. A purge waits one second for its fit, and is therefore not in the history. Nor are the idle search and a restore.

**The digests ignore storage.** Each is a hash of one table's rows in the order of their keys, over all shards. So compaction, patches and the number of shards do not change it. The file lists only the tables that an epoch changed, so that a difference shows where a change first had an effect.

**Digests alone would pin a bug as readily as a right answer.** So each snapshot is first checked without them: the scores against the mentions' text, the assignments and the blocking index against the entities, and the profiles, the searches by name and by identifier, and the documents against the record. `InvariantChecker` took only an `InMemoryResolver`, and now takes the rows of any snapshot.

**A wrong guess.** We expected a requested refit to last several epochs, so that a day could arrive during it. At 4,000 mentions it ends in one. Only the history with several passes has mentions that arrive during a refit.

**The cost.** The two histories have about 30 epochs together, and take about 20 s. Every change of the model has to write the digests again.
