# A topic that is created again between two runs goes unnoticed

**Found by** an independent test of the fixes to input.

**How it showed.** The next run exited with 0, and the service had 250 of 350 records.

**Cause.** The topic's id is kept in the group's offsets, which Kafka deletes with the topic.

**Fix.** None yet. The service would have to keep each group's topic id.

**Test.** `kafka-recreated-between-runs`, which is expected to fail.
