# After going back, the old version could not read its audit trail

**How it showed.** Found by a tester of earlier fixes. An upgrade was killed just before its publish, and the operator went back. The old version's `coref audit` and `coref export` then failed for good.

**Cause.** The upgrade [copies its erasures and decisions](../salvage/salvage-forgets-unanswered-erasure.md) to the trail's store before it publishes. The copies were binary, and the old version takes every line that is not blank for JSON.

**Fix.** The copies are written as white space (`Orders`), which every version passes over. Copying after the publish would have left a time without copies, and would not have covered those that a gateway or a salvage writes meanwhile.

**Test.** `StagedRestoreTest.itsOrdersAreKeptBeforeItIsPublishedAndCountOnlyIfItIs`; `trail-after-going-back`, which needs the old version.

**Cost.** A copy takes three times the bytes. Records are as large as before, so an upgrade, a restore or a salvage writes three times as many.
