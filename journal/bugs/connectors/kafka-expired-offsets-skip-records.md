# A feed whose offsets had expired skipped records

**Found by** an independent test of the connectors.

**How it showed.** After a stop longer than Kafka's retention, the next run exited with 0 without 200 records.

**Cause.** No offset was taken for a new group, which starts at the oldest record.

**Fix.** `TopicReader` has one check, at the start and at each assignment: in every partition the group's offset lies between the oldest record and the end. No offset counts as 0, unless the user passes `--from-oldest`. Keeping the offsets in the service would tell a new group from an expired one unasked, but needs a new table in the record. Taking an empty service for consent would still miss a group that began on an empty topic.

**Test.** `kafka-expired-offsets-skip-records`, and `test_a_group_without_offsets_passes_deleted_records_only_on_request`.

**Cost.** The first run of a new group on a trimmed topic needs the option.
