# A table that was sent during a restore lost to the backup's older rows

- **Showed:** `table-sent-during-a-restore-loses`, found by an independent test of restores. 50 of 50 corrections were dropped, with exit code 0.
- **Cause:** its load's number was drawn before the restore raised the count of tickets.
- **Fix:** `POST /v1/loads` answers 503 during a restore, so a command waits for its end. Rows whose number was drawn before the restore get a 409. Raising such a number was rejected: it may be a late retry of a load of the lost service.
- **Test:** that case.
- **Cost:** a command that began before the restore has to be run again.
