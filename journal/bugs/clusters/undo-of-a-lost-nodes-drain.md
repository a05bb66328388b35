# `drain --undo --id` did not know a drained node that had been away

- **Found by:** reading the code.
- **Showed:** "No node is called ...", once `--lost-after` had passed. The node then stayed out of service when it was started.
- **Cause:** only members were looked up.
- **Fix:** lost and drained nodes count too. For one that is down, the command says that it has to be started.
- **Test:** the case `dead-draining-node-vanishes`.
- **Cost:** none.
