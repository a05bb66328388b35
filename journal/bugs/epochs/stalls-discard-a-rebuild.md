# A few stalls threw a rebuild away

- **Found by:** the testers' report on timers.
- **Showed:** 28 s of stalls ended a rebuild after 88 s.
- **Cause:** work counted as at stake only while mentions were taken up or a stage ran, so one poll between two stages forgot it.
- **Fix:** the loop says when its attempt began.
- **Test:** `EpochLoopTest`, and the case `stalls-discard-a-long-rebuild`.
