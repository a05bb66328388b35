# A restore, or the loss of the model, forgot the tuning

- **Found by:** an independent test of the backups.
- **Showed:** `restore-forgets-a-tuning` and `lost-model-forgets-a-restored-tuning`: a strictness of 6 came back as 0.
- **Cause:** The wanted tuning was only among the operator's requests, which no backup copies. A rebuild fitted its model without it.
- **Fix:** Each manifest, each backup and each of a backup's epochs has the wanted tuning. A rebuild fits with it, and takes it from an older format's model if nothing else has it. A restored model that lacks it owes a refit. A lost model is first sought in the backups. A requested purge is restored too.
- **Test:** Both cases, and `BackupReplayTest`.
- **Cost:** One field in a manifest. In an older version's backup, a time between two whole snapshots gets the earlier one's tuning.
