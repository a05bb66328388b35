# A slice that was sent again could lose its audit trail

- **Showed:** `slice-sent-again-loses-its-trail`, found by a tester of [the staged trail](abort-keeps-the-trail.md), which caused it. The first slice was uploaded without its trail and then with it. Half of the time, the restore exited 0 without it.
- **Cause:** nothing tells which of a slice's submissions came last, and only the restrictions of the others were kept.
- **Fix:** the longest of their trails is restored, since a service's trail only grows. Two more ways led to the same loss:
  - Another slice could complete the restore before the corrected one was sent. The command now sends the first slice first.
  - A command that joins a restore under way uploads nothing. It now fails if the service then lacks the last entry of its trail.
- **Test:** `RestoredAccessTest.aSliceThatIsSentTwiceHasTheLongerTrail`, `RestoreTest.theLastSliceDoesNotKeepACorrectedFirstOneOut` and `aCommandThatJoinsARestoreWithoutItsTrailFails`.
- **Cost:** the trails of a repeated slice are read to count them, and a command that joins reads the restored one.
