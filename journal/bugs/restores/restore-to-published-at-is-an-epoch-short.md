# A restore to an epoch's own time lacked that epoch

- **Showed:** `restore-to-published-at-is-an-epoch-short`, found by an independent test of the backups. It took a backup that began as the epoch was being published.
- **Cause:** an epoch gets its time before it is served, so a point with a later time can hold the epoch before. The plan took the point's word.
- **Fix:** the next point's list of epochs decides. If there is none, and mentions were waiting, the times between the snapshot's and the point's are refused.
- **Test:** the case, and `RestorePlanTest`.
- **Cost:** those times are refused even if no epoch was being published. The refusal names two that work.
