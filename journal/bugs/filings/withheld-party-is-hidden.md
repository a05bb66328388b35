# Only an admin saw that a party was withheld

- **Found by:** the tester of the new rules for the record.
- **Showed:** `--wait` pointed to `/v1/conflicts`, which was empty for the feed's own token.
- **Cause:** the conflict lies under a withdrawn id, and those are shown only to an admin.
- **Fix:** that route shows it to every reader, since it has no text.
- **Test:** `withheld-party-is-hidden-from-its-sender`.
- **Left:** it stays listed after the party has been given an id, though no later `--wait` fails for it.
