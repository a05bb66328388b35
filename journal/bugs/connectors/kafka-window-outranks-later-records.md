# A topic's records lost to what came before them

- **Found by:** the testers of the clients and connectors.
- **Showed:** on a busy topic, 9 of 10 records that followed a withdrawal over HTTP were never served, and 9 of 10 tombstones withdrew nothing.
- **Cause:** a window's ticket also stood for records that were produced up to 2 s after it was drawn.
- **Fix:** a window takes only the records below the ends that the consumer knew before the ticket. Asking the brokers for the ends would wait behind a long poll, and for a partition without a leader.
- **Test:** `kafka-window-outranks-later-records`.
- **Cost:** a feed that keeps up with a busy topic has up to four windows a second, where it had one in two seconds. Each draws a ticket and a barrier, and commits. A backlog still has windows of 2 s: 200,000 records in 8 partitions took 10.5 and 10.9 s, against 11.3 and 10.7 s before.
