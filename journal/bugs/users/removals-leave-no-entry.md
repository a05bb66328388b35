# Withdrawals, purges by the deadline and listings of ids were not in the trail

**Found by** the testers' report on rights, and that on the user's jobs.

**How it showed.** A feed's token could empty its source without a trace. With the defaults, the trail never had a purge. `/ids` streamed any source's ids unlogged.

**Cause.** Only requests with the right `erase` were recorded, and only routes that are declared to need `read` were logged.

**Fix.** Each request of withdrawals has one entry, and so have `source drop` and `--replace`. It lists at most 100 ids, since a drop of millions would otherwise put them all into ZooKeeper. The distributor appends `purge` before it publishes the first step of one that nobody asked for; a failed attempt can repeat the entry. **Cost:** a withdrawal waits for one durable append, and gets a 503 while the trail cannot be written.

**Test.** `removals-leave-no-audit-entry`, `automatic-purge-leaves-no-audit-entry`, `listing-of-ids-leaves-no-audit-entry`.
