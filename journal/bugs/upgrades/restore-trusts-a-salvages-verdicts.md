# A restore took a salvage's guesses for an earlier version's verdicts

- **Found by:** an independent test of [the fix to replays](replay-rejudges-old-corrections.md).
- **Showed:** An upgrade, a loss, a salvage and a backup. A restore to before the loss exited with 0, and undid 5 of 5 corrections.
- **Cause:** The salvage had judged the lost rows by today's rule, and the restore read its conflicts as if the earlier version had made them.
- **Fix:** After a salvage, only the surviving entries of the log of changes count. Any other verdict is unknown, and the restore is refused.
- **Test:** The case, and `PastVerdictsTest`.
- **Cost:** Such a time is also refused if the salvage had not touched the id, since no snapshot says which ids it has.
