# After an upgrade that was given up, the next one ignored revocations

- **Showed:** `tickets-after-going-back`, found by a tester of the operator's tools. `serve` drew a ticket while it converted, the old version went on, and after a second upgrade five of five acknowledged revocations were ignored.
- **Cause:** the checked copy of a counter outranks the plain file, and the old version writes only the latter. So tickets went back.
- **Fix:** a folder whose newest snapshot the old version can still continue loses its copies when it is opened: those of the counters, and that of the users.
- **Test:** `LocalDamageTest.whatAnOlderVersionWroteAfterAnUpgradeWasGivenUpCounts`.
- **Cost:** until the conversion is published, these files are as unprotected against damage as in the old version.
