# A salvage that lacked some cuts served refused strangers

- **Found by:** a review of the replays.
- **Showed:** With the saved cuts deleted, 44 of 150 ids had another body after the salvage, and none was listed.
- **Cause:** Epochs without a cut were replayed as one, in which tables go before feeds. Likewise, all that waited at a backup counted as the next epoch's, even if the held log knew better.
- **Fix:** One list of all known cuts numbers every piece of the log (`ArrivalOrder`). Where a cut is missing, entries keep their order in the log, and streams go in the order in which they began.
- **Test:** The case, and `ArrivalOrderTest`.
- **Cost:** Without the cut, nothing says whether two entries shared an epoch, or which of two gateways was first. So an id that strangers have competed for in such epochs is listed as `maybe-older`, although it is mostly right: 83 in the case. The loser is kept as a conflict.
- **No bug:** A restore takes a backup's waiting log as one epoch. No snapshot had judged those entries when the backup was made, and the service might have taken them together too.
