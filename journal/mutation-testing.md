# Planted bugs and mutation testing

**The problem.** A review of `f378582` planted 18 bugs, and six of them, all applied together, passed every test that it ran. Three
were in the revising of old entities, which is part of the main job.

| planted bug | the test that now fails (`dc2bf73`, `5f640b3`) |
| --- | --- |
| `Sampler.place` makes no Metropolis-Hastings step | `SamplerTest.placingSamplesTheMentionsInDoubt…` |
| `Agenda` ignores new contradictions | `OldEntitiesTest.aNewcomerThatContradicts…`: 0 of 40 cases are split, against 38 |
| `Joining` ignores them | the same: 0 of 40 |
| `Score` never lets a sub-entity change sides | `OldEntitiesTest.aPartOfAnOldEntityMoves…`: 0 of 40, against 35 |
| `Compactor` drops the base of a patch | `ShardTest.aClearedTablesSegmentStays…` |
| `LogFile` does not fsync | `FsyncTest.anAppendIsAcknowledgedOnly…` |

We planted each again and saw its test fail.

**Splits, under a model that keeps changing.** A hand-made example of "new evidence splits an old entity" sits in a narrow band of
weights, and the next change of the model would break it or, worse, make it pass for another reason. So the tests draw random cases, and ask
the model which of them are best split. They demand at least ten such cases, and that the search finds more than half. It misses 2 and 5 of the 40; we did not
look into those.

**Fsync.** Killing a process loses nothing that it wrote, and the checker's power cuts are slow. A file system of our own for
tests would mean a seam in the code under test. The JDK's flight recorder already reports each write and each `force`, with its path, so the test asserts
their order. It shows that the call is made, not that the disk obeys.

## PIT

PIT 1.25.9 with its default mutators, on a shared 32-core VM at a load of 50 to 80. We had hoped for a whole run, and were far off: a
survivor costs a run of all the tests that cover it, which is minutes. So we took three mutants of each class, and stopped after 30 minutes.
**These are scores of a sample,** from the files that PIT happened to finish first.

    mvn -Dquick -Pmutation -pl inference -am test-compile -Dmutation.perClass=3 -Dthreads=4 \
        -DtargetClasses='coref.inference.*' -DtargetTests='coref.inference.*Test'      # and likewise for store

| at `f378582` | source files | mutants | failed a test | timed out, or ran out of memory | survived | not covered | detected |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `inference` | 41 of 106 | 123 | 76 | 31 | 10 | 6 | 87% |
| `store` | 63 of 140 | 216 | 152 | 14 | 28 | 22 | 77% |

PIT counts a timeout as detected, and on so busy a machine some may be false: without that column the scores are 62% and 70%. On the other
hand only a module's own tests count, and much of what is "not covered" in `store` (explanations, decisions) is tested from `server`.

We added tests where a survivor could give a wrong answer or lose data: a blob that is never synced, a spill file without a checksum, a
disk reserve that is never checked, a refit that reviews no entity, a page that overwrites another, and the order of search results and of candidates.

| the classes that we worked on | before | after |
| --- | --- | --- |
| `Candidate`, `Gather`, `MemberPages`, `Score` | 9 of 15 | 11 of 16 |
| `ChangeFeed`, `Contribution`, `DiskReserve`, `Futures`, `LocalBlobs`, `NameFinder`, `Reconciler`, `Scorer`, `SearchName`, `Spill` | 12 of 36 | 35 of 41 |

The second run used only the tests of those classes' packages, and where a class had changed meanwhile PIT drew other mutants. What survives is mostly the
boundary of a heuristic, or pruning that changes only the cost. Known holes that we left: `Score`'s near misses and its rule for mixed entities, the
sorting of arrivals in `Gather`, `Bundles` placing a few mentions one by one, the order of `Scorer`'s candidates, and `DiskReserve.requireForCopy`.
