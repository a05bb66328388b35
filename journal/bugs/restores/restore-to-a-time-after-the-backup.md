# A time after the newest backup passed for restored

- **Showed:** `restore-to-a-time-after-the-backup`, found by an independent test of the backups. It exited 0 without half of what was published by then.
- **Cause:** the time had no upper bound.
- **Fix:** it is refused, with the newest backup's time.
- **Test:** the case, and `RestorePlanTest`.
- **Cost:** a script that passes the present time has to leave `--time` out.
