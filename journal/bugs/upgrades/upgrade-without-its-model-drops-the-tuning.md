# An upgrade dropped the tuning of a lost model that a backup had

- **Found by:** an independent test of upgrades.
- **Showed:** A service that 0.2.0 had restored lost its model's file, and was upgraded. Its strictness of 6 came back as 0.
- **Cause:** Only the model held that tuning. An upgrade that began before the loss was noticed went on without the model. One that began afterwards ran as a salvage, which never read the tuning.
- **Fix:** Both go through `RestoredTuning`, which reads a lost model from the backups. An earlier model will do, since later changes are among the requests. If none is found and a target cannot be read, the upgrade waits for that target.
- **Test:** `upgrade-without-its-model-drops-the-tuning`, and `BackupUpgradeTest` with a missing and with a damaged file.
- **Without a backup,** the strictness is that of the last `tune` in the audit trail, which a restore brings along (`BackupUpgradeTest.withoutABackupTheStrictnessOfALostModelComesFromTheAuditTrail`).
- **Cost:** Such an upgrade reads the whole trail. An entry is written before its request is stored, so the last may be of one that failed.
- **Learned weights** are then lost. The upgrade used to say so only in its log. Such a model now counts as a loss of the kind `weights`, so the upgrade waits until the file is put back, or a salvage gives it up (`lost-old-model-loses-its-weights`). Nothing can bring them back. The trail says only that something was learned, the service never keeps the answers, and a tuning changes no summary. So 0.2.0 has left them in no other file. A service that this version has restored or upgraded has them in every manifest.
