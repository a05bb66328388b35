# `coref cluster restart` refused while a zone was full

**Found by** reading.

**How it showed.** The only node of one zone had no room for shards. The command gave up with "some copies have yet to be spread over the zones", so it could not take up a renewed certificate.

**Cause.** It took a poor spread for a shortage of copies. That rules out only the restart of a whole zone.

**Fix.** It waits for the spread for half of its timeout, and otherwise restarts one node at a time. Not waiting at all would do the same to a sound cluster, since each zone's restart leaves some copies poorly spread.

**Test.** The case `restart-while-a-zone-is-full`; `itWaitsForCopiesToSpreadAndGoesNodeByNodeIfTheyDoNot`.

**Cost.** Such a restart begins 15 s later.
