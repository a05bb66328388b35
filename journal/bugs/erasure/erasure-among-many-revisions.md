# An erasure among many revisions left other decisions unchecked

**How it showed.** A tester of the inference found it (`cases/erasure/erasure-among-many-revisions`). In an epoch that rechecked over 10,000 mentions, a held "same" was not obeyed, decisions on erased mentions stayed, and `verify` failed.

**Cause.** A mention that did not fit into the batch was remembered by a mark on one of its decisions. The erasure of that decision's other mention deleted the mark with it.

**Fix.** The marks are rows of mentions' ids, which no deletion touches.

**Test.** `DecisionsTest.aMentionThatWaitsForALaterBatchIsRecheckedThoughItsPartnerIsErased`.

**Cost.** None.
