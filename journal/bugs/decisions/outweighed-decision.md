# Later evidence broke a decision

**How it showed.** Two namesakes with 1,000 texts each were ruled "different". A day merged them, and the decision still said `held`.

**Cause.** A decision was a weight of ten million nats. The term for topics grows with the product of the two sides, and outgrew it.

**Fix.** A decision is a rule. `Sampler` refuses any move that joins a "different" or parts a "same", and so does `RegroupConstrainedStage`.
`Summary.gainAbove` puts such a join below any floor, so it does not displace other candidates either. The score is as it was.
A rebuild, as at an upgrade or a restore, has any decision that is broken already enforced by its epoch.

**Tests.** `SamplerTest.noMoveBreaksADecisionWhateverItWouldGain`, `SnapshotRebuilderTest.aDecisionThatAnOlderVersionBrokeIsEnforcedByTheUpgrade`.

**Cost.** One more check for each accepted move out of an entity that has decisions.
