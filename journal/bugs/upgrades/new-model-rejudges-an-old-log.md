# Any new model would have had an old log judged by an older rule

- **Found by:** the review of the design.
- **Showed:** not yet. With a higher model format, a replay of a log of 0.4.0 would have listed no stranger in a higher revision as a conflict.
- **Cause:** a replay trusted today's rule for strangers only in logs of today's model format, and treated all others as those of 0.3.0.
- **Fix:** the rule has a version of its own.
- **Test:** `BackupUpgradeTest`, with a backup of 0.4.0.
