# All nodes waited a minute for a replay on the slowest one

- **Found by:** the run on 500 nodes; the testers' report on speed named three causes.
- **Showed:** a node was left out as slow in stage 22 of 25, and the replay of its shards took 61 s.
- **Cause:** a move was priced at a mean shard's work, whatever was left of the pass, and shards went to the holder with the fewest. That was a node that had been left out for being ten times slower.
- **Fix:** [the price follows the takers and what is left](../../the-price-of-a-replay.md). A successor also keeps out whom its predecessor had left out, and a slow node takes no lost relay's seat.
- **Test:** `ReplayOracleTest`; `StragglersTest.aSuccessorGivesNoShardToANodeThatItsPredecessorHasJustLeftOut`; `GridSeatsTest`.
- **Cost:** in a stage of over half a second, the distributor asks each unfinished row twice a second.
