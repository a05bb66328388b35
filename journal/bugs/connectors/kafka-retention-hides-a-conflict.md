# A conflict was forgotten once Kafka had deleted its records

- **Found by** a review of the feeds.
- **Showed:** `--wait` exited with 0, though nothing was corrected.
- **Cause:** the replay began at the oldest record, and then confirmed those before it too.
- **Fix:** the mark keeps the first unconfirmed record. A `--wait` sends what is new, names the deleted records, and exits with 1.
- **Rejected, on paper:** keeping the receipts in the service, since they grow with the topic.
- **Test:** `kafka-retention-hides-a-conflict`.
- **Cost:** such records have to be accepted with `--until-end`, even if their conflicts are corrected.
