# A salvage did not list the waiting decisions that it ended

- **Found by:** an independent test of the salvage.
- **Showed:** A confirmed merge answered 404, and the salvage reported no decision.
- **Cause:** The repair judged only stored decisions. Those in the log were read by the epoch afterwards, when the list had been written.
- **Fix:** `ListWaitingDecisionsStage` adds them to the list and the count after that epoch is built.
- **Test:** The case.
- **Cost:** A waiting decision on entities is listed whenever any mention was lost. One that binds nothing still answers 404.
