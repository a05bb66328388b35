# After a restore, `--from-oldest` hid deleted records

- **Found by** an independent test of the feeds.
- **Showed:** exit 0, with 40 of 60 records held.
- **Cause:** an offset from before the restore was dropped before the check for gaps.
- **Fix:** the check sees every offset. Behind one from before a restore, it names all deleted records, since the service may lack them.
- **Test:** `kafka-from-oldest-hides-unread-records`, `kafka-old-offsets-outlive-a-restore`.
- **Cost:** on a trimmed topic the offsets have to be set by hand after a restore, even if the backup has all the deleted records.
