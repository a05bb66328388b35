# After a restore, a feed went on behind records that the service lacked

- **Showed:** a lead of a review of the feeds. The restored service had 20 of 40 records, and every run exited with 0. So did the feed of a topic that had been created again.
- **Cause:** an offset did not say which service has the records before it. And no backup has the topics' ids.
- **Fix:** each offset's mark has a [barrier](../../barriers-and-receipts.md), which is renewed every ten seconds. If the service calls it lost, the feed exits with 1 and names the offsets, until they are set by hand or `--from-oldest` reads the topic again. A restored service takes a group without offsets and without a note for one whose topic may have been created again.
- **Rejected, on paper:** the notes in the backup, since they would lack a feed that began after it. Reading the topic again unasked, since it may be huge, and may bring back what was erased after the backup.
- **Test:** `kafka-feed-skips-what-a-restore-lacks`.
- **Cost:** two requests every ten seconds. At a restored service, each new group needs `--from-oldest` once. A restore that has lost nothing stops the feeds too. An earlier release takes the new marks for another program's.
- **Covered later:** [offsets of earlier releases](kafka-old-offsets-outlive-a-restore.md), and [old copies of the disks](kafka-feed-skips-what-old-disks-lack.md).
