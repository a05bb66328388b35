# A restore to a time included a load that was published later

- **Showed:** `restore-to-a-time-includes-a-later-load`, found by an independent test of the backups. It had 10,200 mentions, where the last snapshot by then had 200.
- **Cause:** what waited in the log at the last backup before that time was replayed too.
- **Fix:** only a restore without a time replays that.
- **Test:** the case, and `RestorePlanTest`.
- **Cost:** none.
