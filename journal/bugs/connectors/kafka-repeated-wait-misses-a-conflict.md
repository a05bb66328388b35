# A repeated `--wait` on a topic forgot the conflicts

- **Showed:** a lead of an independent test of the fixes to input. After a run that had failed for a conflict, or was killed after its commit, the next exited with 0.
- **Cause:** conflicts are found by receipts, and the second run sent nothing.
- **Fix:** a `--wait` commits with each offset the first record that it has not confirmed, and the next one starts there. Holding back the commit itself was rejected: other members wait for it, and bad records would be rejected again.
- **Test:** `test_a_conflict_fails_every_wait_until_it_is_corrected`.
- **Cost:** until a conflict is corrected or accepted, each run sends those records again. The client stays in its group while it waits. Records of runs without `--wait` are never checked.
