# With the seeds replaced, one damaged list of voters kept the cluster down

**Cause.** The node fell back on its seeds, which were gone, and nobody told it otherwise.

**Fix.** A supervisor that is out of touch with ZooKeeper asks the voters' supervisors, and introduces itself to any that knows less. That one then asks it in turn. The same brings in an empty folder whose seeds are gone.

**Test.** `emptyFoldersAreFoundedOnceAndStrangersStayOut`.

**Cost.** One more call between supervisors.
