# A restored service refused its own command line

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** After a backup of 4 shards was restored into `serve --shards 3`, that command no longer started.

**Cause.** A backup keeps its shards, and the check against an option without effect did not know that.

**Fix.** The check passes over a folder that holds a restored backup.

**Test.** The case `restored-service-refuses-its-options`.
