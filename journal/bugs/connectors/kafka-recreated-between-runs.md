# A topic that was created again between two runs went unnoticed

- **Showed:** `kafka-recreated-between-runs`, found by an independent test of the fixes to input. The next run exited with 0, and the service had 250 of 350 records.
- **Cause:** the topic's id was kept in the group's offsets, which Kafka deletes with the topic.
- **Fix:** [the service keeps it](../../notes-of-senders.md). Every run exits with 1 until one has `--from-oldest`, or the offsets are set by hand. Failing only once was rejected, since a supervisor would restart the feed and hide it.
- **Test:** that case; `acceptance/test_kafka.py`.
- **Cost:** two small writes for each run. A topic that was read to its end before it was deleted needs the option too. A restored service [has forgotten the ids](kafka-feed-skips-what-a-restore-lacks.md).
