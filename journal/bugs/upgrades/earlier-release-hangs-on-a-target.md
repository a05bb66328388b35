# An earlier release hung on a target that this one had written to

- **Found by:** the testers' report on the operator's tools.
- **Showed:** its restore never ended, and its administrator got a 503.
- **Cause:** the users are copied to a target between backups, and nothing there said that their format was newer.
- **Fix:** the target's format rises to 3 before anything else of that kind is written. The cost: a target is no way back once the new version has started, unless it was copied.
- **Test:** the case `going-back-with-a-backup-hangs`.
