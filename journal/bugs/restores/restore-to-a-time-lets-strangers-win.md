# A restore to a time served the strangers that the service had refused

- **Found by:** an independent test of the backups.
- **Showed:** 20 of 20 reused ids named a stranger, and the real people were conflicts.
- **Cause:** Between strangers the order of arrival decides, but a replay put the whole log into one epoch, and dealt it to the passes at random.
- **Fix:** Each replayed body bears the epoch that first took it, which the point's cuts tell, and the bodies of an id are admitted in that order, in one pass. A salvage replays a backup's log in the same way. One pass for each original epoch would take as long as the service had run.
- **Test:** The case.
- **Cost:** Each pass of a replay reads all of its log. The message of a mention is one byte longer. Epochs whose cuts no distributor knew count as one.
