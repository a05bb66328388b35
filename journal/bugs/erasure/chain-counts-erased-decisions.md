# A chain counted decisions that an erasure had deleted

**How it showed.** A tester of the core read it in the code. After the erasure of mentions that a full chain was "different" from, some of its mentions still got a 409, and the others had no limit at all.

**Cause.** Each mention had a copy of its chain's count. An erasure deleted only the copy of the decision's other end.

**Fix.** A chain has one count, and an erasure lowers it.

**Test.** `DecisionsTest.aChainCountsNoDecisionThatAnErasureHasDeleted`.

**Cost.** Two more rows are read for each decision.
