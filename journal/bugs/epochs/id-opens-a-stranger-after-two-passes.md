# A saved id opened a stranger after an epoch of two passes

- **Found by:** the testers' report on answers.
- **Showed:** mentions were withdrawn, and their ids sent again for other people, in one epoch. Saved entity ids then opened those people.
- **Cause:** the two commands on an id were dealt to different passes, so no pass compared the old body with the new.
- **Fix:** [passes are divided by id](../../whole-epochs.md).
- **Test:** `id-opens-a-stranger-after-two-passes`, `MentionInputTest`.
