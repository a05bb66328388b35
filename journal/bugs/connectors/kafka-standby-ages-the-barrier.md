# A member that took over a partition put an older barrier on it

**Found by** an independent test of the connectors.

**How it showed.** A standby took over an idle partition. At an older copy of the service, the next run exited with 0, and 20 of 40 records were held.

**Cause.** A member renewed its barrier only after it had sent something, but wrote it on every partition that it had.

**Fix.** It also renews it after each assignment.

**Test.** `kafka-standby-ages-the-barrier`.

**Cost.** One more stamp for each assignment.
