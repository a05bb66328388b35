# A restore changed entity ids and the score

- **Found by:** the check of the promises.
- **Showed:** Up to 3 of 11,400 mentions changed their entity in a restore of a settled backup.
- **Cause:** A restore replays every revocation. An erasure had deleted the states of some, so they looked new, and the other mention's entity was sampled again.
- **Fix:** `Orders` leaves out decisions on erased mentions. An event that changes no state regroups nothing. With nothing new to apply, the restored epoch has to have the backup's score, counts and totals of changes, or it is refused.
- **Test:** The case, and `ReplayTest`.
- **Cost:** A later fault of this kind would make a backup unrestorable until it is mended.
