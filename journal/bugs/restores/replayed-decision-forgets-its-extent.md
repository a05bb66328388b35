# A replayed decision on entities forgot what it had bound

- **Found by:** an independent test of the backups.
- **Showed:** After a restore to a time, a merge that was revoked later had `bound` 0. One that had lost a mention to a later erasure had `notes_erased` false, so it would have kept a note that was sent again. If a whole side was erased, the merge was listed as contradicted, by nothing: 10 of 16.
- **Cause:** The replay takes a decision's mentions from the newest snapshot, where those are no longer bound. So it never met the erased one.
- **Fix:** It takes the decision's extent from there too.
- **Test:** `restored-merge-is-contradicted-by-nothing`, and `BackupReplayTest.aReplayedMergeLosesItsNoteToALaterErasureAndStaysRevoked`.
- **Cost:** A few bytes in each such event. Only a restore makes them, and it stores none.
