# The audit trail named only 100 of the mentions set apart

**Found by** an independent test of the clients and queries.

**How it showed.** `audit --about` found no decision for 50 of 150 mentions.

**Cause.** The list was cut to keep an entry small.

**Fix.** A long list takes several entries.

**Test.** `audit-misses-mentions-set-apart`.

**Cost.** A decision on 10,000 mentions writes 100 entries.
