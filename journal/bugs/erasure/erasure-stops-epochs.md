# Erasing a mention with far-reaching decisions stopped all epochs

Cases: `erasure-stops-epochs`, `erase-much-decided`.

**How it showed.** After the erasure of a mention that was "different" from members of long chains, or that had 30,000 revoked decisions, every epoch failed with "decisions concern over 30001 mentions".

**Cause.** The erasure rechecked the whole chain of every partner, and a pass threw beyond 30,000 mentions. One erasure cannot be halved.

**Fix.** An erasure rechecks only its own chain of "same": no verdict elsewhere rests on it. And the limit is gone. What does not fit into one batch is marked as stale,
and rechecked in further batches of the same pass.

**Tests.** `EpochBuilderTest.anErasureRechecksItsOwnChainAndNotThoseThatItIsDifferentFrom`, `DecisionsTest.everyDecisionStandsHoweverLongItsChainAndHoweverManyComeAtOnce`.

**Cost.** A former partner keeps one end of the deleted "different" in its summary, eight bytes with no effect, until it is next rechecked or the tables are rebuilt.

A chain that is itself too large is [regrouped in steps](../decisions/chain-outgrows-heap.md).
