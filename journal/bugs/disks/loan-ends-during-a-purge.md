# The third copies came back in the middle of a purge

- **Found by** reading. It was not seen in a run.
- **Cause:** only a refit prolonged [the loan](../../a-third-copy-in-the-reserve.md). So 75 s after a purge's refit, every node fetched a copy of its derived tables into the room that the rewriting needs.
- **Fix:** a purge prolongs the loan to its end, and asks for one if its next shard does not fit. A step that would leave no room for a day also gives up what earlier steps have replaced.
- **Test:** `ReplicaScenariosTest.aPurgeProlongsTheLoanOfTheThirdCopyAfterItsRefitToo`, and `PurgeStepTest.aStepMakesRoomOnlyIfItWouldLeaveNoneForADay`.
- **Cost:** on dense disks the derived tables have two copies for all of a purge, and older epochs may end before it does.
