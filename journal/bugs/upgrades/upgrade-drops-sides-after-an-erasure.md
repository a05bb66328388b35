# An upgrade took a merge for undone if its joined mention was erased

**Found by** an independent test of decisions and ids.

**How it showed.** Under 0.2.0, A absorbed B, B got more mentions, and B's first was erased. When the merge was revoked after the upgrade, 10 of 10 ids of A opened B.

**Cause.** The upgrade [dropped the sides](../decisions/sides-outlive-their-merge.md) of every id without a joined mention. An epoch does so only if the last one has left for another entity.

**Fix.** The upgrade asks the log of changed mentions how the last one went. Where the log does not say, a merge of entities that is obeyed and has lost a mention to an erasure keeps its sides.

**Test.** The case, which needs version 0.2.0.

**Cost.** Without the log, a joined mention that was set apart and then erased looks the same, and its merge keeps its sides too.
