# A machine that flapped got innocent mentions quarantined

**How it showed.** It was found by reading the code, and reproduced in a unit test: five failures, the last three each after a successful control, quarantined a harmless mention.

**Cause.** Every failure after a control counted against the share alike, and a later success of that share did not take it back.

**Fix.** A bug or a lack of memory counts as before. Any other failure may be a machine's: it still has the share halved, which is harmless, but it takes ten in a row on the same share to quarantine it. A success clears the share.

**Test.** `QuarantineTest.aMachineThatFlapsGetsNoMentionQuarantined`.

**Cost.** A mention that kills its process without a trace takes eight more failures to quarantine. That is also why the number is finite: a machine that fails
ten passes in a row and none of the controls between them cannot be told from such a mention. The retry then releases the innocent.
