# Replacing the seeds' machines founded a second cluster

**Cause.** Seeds that were all empty founded a cluster by themselves, and lists of voters were only ever fetched from the seeds.

**Fix.** A cluster is founded once, on purpose: by `coref cluster found`, or by `cluster up` in a new folder (`Founding`). Other empty folders run no voter until they have found their cluster.
The voters' supervisors ask their seeds every five seconds, and introduce themselves to one that knows less. So replaced seeds join by their usual command.
The command asks a seed again that is silent for a second (`theFoundingAsksASeedAgainThatMissesACall`).

**Test.** `emptyFoldersAreFoundedOnceAndStrangersStayOut`, `emptyDisksFoundAClusterOnlyIfTheyWereToldTo`, `threeEmptySeedsWouldFoundASecondCluster`.

**Cost.** One more command for a new cluster on several machines. Scripts that set one up need it.
