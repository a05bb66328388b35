# A restore was refused for rows that this version had judged

- **Found by:** an independent test of [the fix to replays](replay-rejudges-old-corrections.md), which had caused it.
- **Showed:** After an upgrade, two tables shared an epoch, and a wrong load followed. The time before that load was refused, and the earlier version, which the refusal named, could not read the backup.
- **Cause:** Only the format of the replay's base was asked. So every row after it needed a verdict from a later snapshot.
- **Fix:** Each cut in a backup names its model's format, and rows since the upgrade are judged by today's rule. The refusal names only the two times.
- **Test:** The case, and `PastVerdictsTest`.
- **Cost:** One more field in each cut, which earlier versions ignore.
