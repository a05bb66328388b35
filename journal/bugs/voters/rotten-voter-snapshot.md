# One flipped bit in a voter's snapshot outvoted the right voter

**How it showed.** The voter fell back on an older snapshot and a log with a gap, won the election, and handed its tree to a follower.

**Cause.** The gap ended at a term's first transaction. A digest that differs there counted as the leader's fault as much as the voter's, and nothing acted on it.

**Fix.** A tree that differs from the digests in its own log neither votes nor leads. It is set aside once enough others are sound (`awaitSoundTree`). During an election the voters also tell their digests,
and a leader begins no term while more voters with the same log contradict it than agree.

**Test.** `aVoterWithAGapBeforeATermNeverLeads`, `aLeaderWhoseTreeIsDamagedOrContradictedBeginsNoTerm`, `MembershipModelTest`.

**Cost.** The voter restarts once. If two voters of three differ with no sign of which is right, and the third is behind, they wait.
