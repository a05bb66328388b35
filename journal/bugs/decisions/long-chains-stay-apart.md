# Two long chains stayed apart after their "different" was revoked

**How it showed.** `cases/decisions/long-chains-stay-apart`, by a tester of [the fix for long chains](chain-outgrows-heap.md), which caused it. One person stayed two entities in settled snapshots.

**Cause.** An entity that anchors a long chain did not probe its keys after a decision. With a long chain on both sides, neither looked for the other.

**Fix.** It probes them when one of its mentions has lost a "different" (`RegroupConstrainedStage`).

**Test.** `DecisionsTest.twoLongChainsMergeAgainOnceTheirDifferentIsRevoked`.

**Cost.** Such a revocation makes the entities that share a key with the chain visit it once.
