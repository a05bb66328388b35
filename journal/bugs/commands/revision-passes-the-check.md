# Too high a revision passed the check of `ingest`

- **Showed:** `revision-passes-the-check`, found by a tester of the clients. Half of the file was stored before exit 2.
- **Cause:** only the gateway knew the limit.
- **Fix:** both use `Revisions`. The command asks for the epoch if a revision is above 2⁶².
- **Test:** `test_too_high_a_revision_is_found_before_anything_is_sent` in `acceptance/test_commands.py`.
- **Cost:** none.
