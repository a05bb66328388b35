# Orderly stops put a sound mention into quarantine

- **Showed:** `orderly-stops-quarantine`, found by a tester of the core. `serve` got SIGTERM five times in one epoch.
- **Cause:** the interruption was recorded as a bug of the share on trial, and two of those are proof.
- **Fix:** it counts as the distributor's death does.
- **Test:** `AttemptLogTest`.
- **Cost:** none.
