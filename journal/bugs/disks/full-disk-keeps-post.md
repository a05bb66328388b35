# A distributor with a full disk kept its post for a quarter of an hour

**How it showed.** `cases/disks/full-disk-keeps-post`: 29 failed attempts under the same leader, and no task ever started.

**Cause.** Every failed stage counted as a fault of the whole cluster, for which a distributor waits out the retention.

**Fix.** A fault counts as shared only if tasks failed on several executors, and another distributor has failed at the same epoch. A distributor whose own disk is full resigns at its first failure, and no candidate stands on such a disk.
One that resigns first ends the trial under way, so that no mention is blamed for it.

**Test.** `ResignationPolicyTest`.

**Cost.** A fault that really is shared now costs one change of distributor. That restarts the retention period once.

A disk that has turned read-only shows free space, so its distributor resigns only by the rules for any other failure. That is enough: in `cases/disks/read-only-disk-keeps-post` another node had published the waiting mentions after 42 and 51 s, in two runs.
