# The test of a chain's limit failed once

**Found by** a run of all tests.

**How it showed.** `DecisionAdmissionTest.aChainStopsAtTheHeapAndIsRefusedOnlyOnceASnapshotShowsThat` found a row of 10,007 bytes, where the limit was 10,000.

**Cause.** The gateway admits by an estimate, which was 372 bytes a mention there. A row's size also depends on how the epochs grouped its mentions: 26 of them took from 7,295 to 7,927 bytes in six runs. An epoch allows an eighth more than the gateway for that reason, so the decision was obeyed. The test wrongly took the estimate for a bound.

**Fix.** The row must now end between two steps below the limit and one above: 9,256 to 10,372, where it was 7,500 to 10,000.

**Test.** The same.

**Cost.** None.
