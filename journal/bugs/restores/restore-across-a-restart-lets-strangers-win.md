# A restore to a time after a restart served refused strangers

- **Found by:** an independent test of the backups and the salvage.
- **Showed:** 20 of 20 reused ids named a stranger, and none without the restart.
- **Cause:** The cuts of retired epochs were only in the distributor's memory. A replay took the epochs without a cut for one, and so lost the order of arrival.
- **Fix:** The collector saves the cuts of the held log before it retires their snapshots. A restore that would replay mentions of unknown epochs is refused, and names the nearest times that work.
- **Test:** The case, `HeldHistoryTest` and `RestorePlanTest`.
- **Cost:** One durable write in each period of retention. Cuts are still missing if an earlier release retired their epochs, if they could not be written before a restart, or beyond 200,000 positions of streams. The times from the first such epoch to the next backup then cannot be restored.
