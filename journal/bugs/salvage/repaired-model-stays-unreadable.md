# After a repair, the model of a retained epoch answered 503 for good

- **Found by:** a reading of [the fix for lost segments](repaired-epoch-stays-unreadable.md).
- **Showed:** The lost model was taken from the backup. `/v1/snapshots/N/model` of the epoch before still said "try again".
- **Cause:** After a failed read, the gateway looked only for the segments of the record.
- **Fix:** It looks for the model too, and answers 410 if that is gone.
- **Test:** The case.
- **Cost:** One more look-up after such a failure. The whole epoch is given up, although the backup has its model.
