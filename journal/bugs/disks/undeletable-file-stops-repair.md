# One file that could not be deleted stopped all repair on its node

**Found by** an independent test of the storage on real clusters.

**How it showed.** With one immutable garbage file on a node, none of five truncated files was repaired, and the status said "fully replicated".

**Cause.** Each pass deleted garbage first, and ended at the first failure. Such a file in `incoming/` also kept the bookie from starting.

**Fix.** `ReplicaFolder.delete`, through which the deletions go, notes a failure and goes on. The status names the file under `warnings`. A drain does not wait for it. A purge still does.

**Test.** The case `undeletable-file-stops-repair`; `ReplicaScenariosTest.filesThatCannotBeDeletedAreReportedAndStopNeitherAStartNorARepair`.

**Cost.** None.
