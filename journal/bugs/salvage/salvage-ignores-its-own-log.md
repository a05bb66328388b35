# A salvage gave up mentions that its own log still had

- **Found by:** an independent test of the salvage.
- **Showed:** 2,000 of 4,000 mentions survived, though a restore to a later time gave all.
- **Cause:** The salvage read the backups' log, but not the log that is held for the next backup. A restore to a time replayed across the salvage.
- **Fix:** It replays the held log too. A point records the last salvage of each epoch, and a time is refused if one lies between it and its base.
- **Test:** The case.
- **Cost:** The times from a salvage until the next whole backup cannot be restored.
