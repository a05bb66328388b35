# A salvage from the held log served refused strangers

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** 20 of 20 reused ids named a stranger, also after the feed had been sent again.
- **Cause:** The salvage took cuts only from retained snapshots, and replayed all earlier entries as one epoch.
- **Fix:** It also reads [the saved cuts](../restores/restore-across-a-restart-lets-strangers-win.md).
- **Test:** The case.
- **Cost:** None. Where cuts are still missing, [the order of the log decides](salvage-without-cuts-lets-strangers-win.md).
