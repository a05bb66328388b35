# One decision could make every export fail

- **Showed:** `decision-stops-backups`, found by a tester of the operator's tools. It was sent 1,500 times with one long note, by as many authors. Its line was then over the limit of an export.
- **Cause:** the limit on notes counted only new texts, but each author's copy is kept. And that limit is judged by a snapshot, while the line's was strict.
- **Fix:** the limit counts each author and note. An export's line may have 256 MiB.
- **Test:** `AnalystEndpointsTest.everyNoteIsKeptAlsoByARestoreUntilTooManyAreRefused` and `ExportVerifierTest.aLineMayBeFarLongerThanAnyMention`.
- **Cost:** a decision takes 2,000 authors at most. A damaged export without line breaks can run `verify` out of memory, where it was refused by name.
