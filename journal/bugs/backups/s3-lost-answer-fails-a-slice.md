# A slice that S3 had stored was reported as refused

- **Found by:** a review of the backups.
- **Showed:** The command exited with 2 and said that nothing was changed, though the table was there.
- **Cause:** After a lost answer, the SDK's retry of the conditional PUT met its own object.
- **Fix:** The upload then compares the object with its file. A backup's conditional PUTs were read back already.
- **Test:** The case.
- **Cost:** Credentials that may only write still get the refusal.
