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

- **Tests:** in `EntityLimitTest`, `QuarantineTest.killsGiveARefitUpOnlyAfterTenInItsLastPass`, `DiskBudgetTest`, and the case.
- **Cost:** optional work that kills the distributor does so nine more times before it is given up, which delays that epoch by as many failovers.

## Given up

A fit that takes the distributor down leaves the same record as a kill during that fit. If no number of those gave the work up, one that always
fails would kill a distributor in every epoch for ever. So there is a number: ten in a row in the last pass, each after a successful control, on top of the three that
lead there. Snapshots and the status then have `refit_given_up`, and a refit that is asked for reviews every entity.
