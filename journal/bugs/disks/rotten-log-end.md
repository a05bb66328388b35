# `serve` took damage at the end of its log for a torn write

**How it showed.** One flipped bit in the last group of entries dropped 1,500 acknowledged mentions in silence. The same held for the audit trail.
And a flipped bit in an entry that a snapshot held already kept `serve` from starting, with the advice to delete intact mentions.

**Cause.** Only a later entry could prove that one had been synced, and none follows the last.

**Fix.** Each log file has a file in `log-synced`, which is written and synced after the entries and before the 200. So damage, truncation and a deleted file are all noticed.
A damaged entry keeps its number, and the entries after it are read. If no snapshot holds it, the status lists the stream, and a salvage keeps the rest.

**Test.** `LocalIngestLogTest.damageToAnyAcknowledgedByteIsReportedAndCostsOnlyItsEntry` and `damageToWhatIsPublishedCostsNothing`.

**Cost.** A second fsync for each group of appends and each audit entry. Files that an older version wrote are judged by the old rule.
