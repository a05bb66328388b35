# An epoch was published without a filing that it had taken up

- **Found by:** the testers' report on extreme use.
- **Showed:** the eighth revision of a filing of 4,000 was acknowledged, `--wait` exited with 0, and no snapshot had it.
- **Cause:** shares were dealt by position, as whole filings up to 65,536 shares and party by party above. So the halves of that share held other items, and what it held fell out.
- **Fix:** [shares that nest, and a count before the publish](../../whole-epochs.md).
- **Test:** `overflowing-filing-is-dropped`, `MentionInputTest`, `PassPlanTest`.
