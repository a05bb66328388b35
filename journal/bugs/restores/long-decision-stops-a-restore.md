# A decision with very many notes stalled the epochs, and its export could not be restored

- **Showed:** `long-decision-stops-a-restore`, found by a tester of the fix for [the export](../backups/decision-stops-backups.md). One decision was sent 3,000 times during one epoch, with a long note. Epochs took 40 s and more; `export` and `verify` passed, and `restore` got a 413.
- **Cause:** only a snapshot judged the limit on notes. The row was written again for each event. And a restore sent whole lines, while this one was longer than a body may be.
- **Fix:** an epoch, and a salvage, write a decision's row once. `coref restore` divides a long line, and the distributor joins the parts, in any order. A gateway takes 100 notes or 2,000 authors of a decision between two snapshots, and answers more with a 429.
- **Tests:** `StoreDecisionsStageTest`; in `AnalystEndpointsTest`, `aDecisionThatIsLongerThanAnyRequestIsRestored` and `aGatewayTakesOnlySoManyNotesOfOneDecisionBetweenTwoSnapshots`.
- **Cost:** that 429. A gateway counts by itself, in memory, for the last 4,096 decisions, so a decision can still get some hundreds of notes for each gateway. An older service refuses a divided line (one of over 4 MiB) with a 400.
