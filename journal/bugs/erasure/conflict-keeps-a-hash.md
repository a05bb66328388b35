# A conflict kept a hash of an erased party

**Found by** the testers' report on rights.

**How it showed.** `_filing_sent_with_other_parties` let a reader single out the erased name among 20.

**Cause.** It held the fingerprint of one party under another's id, so that a receipt could find the conflict.

**Fix.** It is `true` unless the fingerprint is that of the conflict's own body. A receipt then matches by any other body under that id, so that of an older revision may report the conflict too. Conflicts of earlier versions keep their hash until their id is erased. `ConflictCause.winner` still keeps 24 bits on the disks, which no answer or export has.

**Test.** `conflict-keeps-a-hash-of-an-erased-party`.
