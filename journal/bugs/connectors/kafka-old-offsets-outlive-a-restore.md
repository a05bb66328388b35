# Offsets of an earlier release were not checked after a restore

- **Found by** a review of the feeds.
- **Showed:** the feed exited with 0 at a service that lacked its records.
- **Cause:** such offsets have no barrier, and counted as set by hand.
- **Fix:** at a restored or salvaged service, a consumer's offset without a barrier counts as lost. It has a mark or a leader epoch, and one that is set by hand has neither.
- **Rejected, on paper:** refusing every offset without a barrier, since setting them by hand is the remedy.
- **Test:** `kafka-old-offsets-outlive-a-restore`.
- **Cost:** a service that was restored or salvaged before the upgrade stops its feeds, until `--reset-offsets --to-current`.
