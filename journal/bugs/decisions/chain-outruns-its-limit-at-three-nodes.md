# Several nodes together let a chain pass its limit

**Found by** the author of the fix for one node.

**How it showed.** Three joins at three nodes were all accepted, which made a chain of 16,000 decisions.

**Cause.** Each gateway counts only the waiting decisions that it has admitted.

**Fix.** All gateways [admit decisions in one order](../../admitting-decisions.md).

**Test.** `chain-outruns-its-limit-at-three-nodes`, `DecisionAdmissionTest`.
