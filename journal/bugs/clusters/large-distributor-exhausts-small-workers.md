# A large distributor gave small workers tasks that exceeded their heaps

- **Found by:** the testers' report on the shapes of clusters.
- **Showed:** under a seed of 16 GiB, workers of 1 GiB ran out of memory in a load and in a rebuild.
- **Cause:** all budgets came from the distributor's own node.
- **Fix:** each worker reports its budget with its heartbeat. Between two attempts the distributor takes the smallest, and renews its loop if that has shrunk. It does not grow again within the term.
- **Test:** `ResidentFaultsTest.theSmallestWorkerSetsTheBudget`, and the case `large-distributor-exhausts-small-workers`.
- **Cost:** one small node makes all passes smaller.
