# A checkpoint that killed every distributor was never given up

- **Found by:** a reading of the code. It was not seen on a cluster.
- **Showed:** a rebuild, an upgrade, a restore or a salvage would never have ended.
- **Cause:** only a distributor that survived an attempt counted its failure.
- **Fix:** each new distributor counts its takeover before it reads a step. The 13th in a row without a finished step or a recorded failure drops the checkpoint.
- **Test:** `CheckpointTest.stepsAtWhichEveryDistributorDiesAreGivenUp`.
- **Cost:** 13 deaths for another reason, all within one step, lose the finished steps too.
