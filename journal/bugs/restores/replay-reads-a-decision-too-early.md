# A replay in several passes could revoke decisions

- **Found by:** reading the code for the fixes of the restore.
- **Showed:** It was not seen on a running service.
- **Cause:** Passes divide their input at random. A decision that came in an earlier pass than its mention was revoked, as if a salvage had lost the mention.
- **Fix:** The backup's mentions take passes of their own, before all decisions.
- **Test:** `ReplayTest`.
- **Cost:** One more pass in a restore that has a log.
