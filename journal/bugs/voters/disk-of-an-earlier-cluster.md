# One stray disk, or one node with wrong seeds, destroyed a cluster

Also the case `wrong-seeds`.

**Cause.** Neither voters nor lists of voters named their cluster. With the same secret, the higher term or version won.

**Fix.** A cluster has an id from its founding, and each folder keeps it. An existing one takes the id that its bookies already had. Supervisors ignore peers with another, a voter tells them nothing,
and the logins of ZooKeeper and BookKeeper are derived from it. A node exits with 2 if most of its seeds are strangers. An empty folder takes the id of a cluster that runs, or of one whose voters all agree.

**Test.** `emptyFoldersAreFoundedOnceAndStrangersStayOut`.

**Cost.** The logins and the supervisor's status have changed, so all nodes are upgraded at once, as always.
