# Three kills in one epoch left a merge half done

- **Showed:** `kills-end-a-merge`, found by a tester of the core. A bank settled as entities of 13,000 and 5,000 mentions. The other rows were found by reading the code.
- **Cause:** the third failure has the cut taken in recovery passes, which dropped the optional work.
- **Fix:** they put it off, and the epoch's last pass does it.

| What was lost | Now |
| --- | --- |
| Marks and unsettled entities, in every recovery pass, also one that only retries the quarantine | They stay, and so does `restless`. A pass adds its probes to those of earlier ones. Only a revised mention loses its mark |
| Attaching, which alone finds the collapsed sub-entities that a new mention divides | Isolated passes attach |
| The refit for a row that has outgrown its limit | An isolated pass notes it |
| The refit at the end of a load, since the pass counted as settled | It does not count |
| The refit and the search, after one kill in the last pass | As for a quarantine, it takes a bug, a lack of memory, or ten failures in a row |
| The search, when the refit was at fault | It gets another epoch, without the refit |
| A refit, after five lost slices in a row | Ten, if a machine may be at fault |

- **Tests:** in `EntityLimitTest`, `QuarantineTest.killsOnlyPutARefitOff`, `DiskBudgetTest`, and the case.
- **Cost:** optional work that kills the distributor does so nine more times before it is given up, which delays that epoch by as many failovers.

## Ten kills still gave the work up for good

- **Showed:** a known issue. Ten lost slices did the same, as did a spell without room.
- **Cause:** a fit that takes the distributor down leaves the same record as a kill during that fit. So some number of those has to end the work, or epochs would stop. But nothing took it up again.
- **Fix:** `refit_given_up` stays until a refit has got to its review, which also does the search that was dropped. A trial, a purge or a rebuild no longer clears it, and a restore is followed by that refit. While it is there, the distributor asks for
  a refit (`RefitRetrySchedule`): after a minute, and four times as late each time that it is given up again. The count is in the snapshot, since a try may end the distributor.
- **Tests:** `QuarantineTest.killsOnlyPutARefitOff` and `aRefitThatKillsEachDistributor...`, `EntityLimitTest.andTheRefitThatIsOwedForItEndsTheMerge`,
  `EpochLoopTest.aRefitThatWasGivenUp...`, `EpochBuilderTest.thePurgesRefitDoesNotMakeUp...`.
- **Cost:** work that does kill its process costs thirteen failovers at each try, in the end every 17 hours. A purge whose refit was given up is followed by an ordinary one.
  A manifest has one more field, which older versions ignore. Until the next try, snapshots are `settled` with `refit_given_up` set.
