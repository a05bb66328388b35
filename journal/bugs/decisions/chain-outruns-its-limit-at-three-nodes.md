# Several nodes together let a chain pass its limit

**Found by** the author of the fix for one node.

**How it showed.** Three joins at three nodes were all accepted, which made a chain of 16,000 decisions.

**Cause.** Each gateway counts only the waiting decisions that it has admitted.

**Fix.** None yet. No attempt has been made.

**Test.** `chain-outruns-its-limit-at-three-nodes`, which is expected to fail.
