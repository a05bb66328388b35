# One flipped bit kept a voter out for a whole term

**Cause.** `acceptedEpoch` has no checksum. With too high a number the voter refused its leader until some election happened.

**Fix.** If a quorum serves a lower term without it, the voter drops the promise, and joins as one that has just started. That is no more than an old disk does, which `RecoveryModel` covers.

**Test.** `aVoterWithTooHighAPromiseRejoinsWithoutAnElection`.

**Cost.** One more round of questions before a vote, after an election that failed.
