# A salvaged older body takes a stranger's entity id (open)

**Found by** the testers' report on the fixes of rights and erasure.

**How it showed.** Twenty rows were corrected to strangers, whose entity ids were saved. One segment was lost, with no backup. After the salvage, 10 of the 20 ids, all of that shard, opened the earlier person. The list had `maybe-older` for the rows, and none of the entity ids.

**Cause,** not traced to a line. An entity keeps a member whose body falls back to an older one, and no change of party is noted, since the newer body is gone.

**No fix yet.** An idea that was not tried: if a mention's surviving assignment names another entity than the one that lists it, count that as a correction. With a backup the log is kept, and the newer bodies return.

**Test.** `salvaged-older-body-takes-a-strangers-id` is expected to fail.
