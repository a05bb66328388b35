# A check dropped intact files of the audit trail

- **Showed:** `backup-check-drops-intact-trail`, found by an independent test of the backups. The service had lost its trail, and the first of two files was damaged. Both were replaced by a gap, with exit 0.
- **Cause:** everything from the damaged file on was written again from the service's trail.
- **Fix:** only the damaged file is. If the service has lost its records too, only `--check` replaces it, and says so.
- **Test:** the case.
- **Cost:** none.
