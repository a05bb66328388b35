# A note on a mention that a salvage had lost could not be erased

- **Showed:** `note-on-a-lost-mention`, found by a tester of the fix of `salvage-forgets-unanswered-erasure`. It stayed in a revoked decision, through a purge.
- **Cause:** that fix keeps such decisions, and an unknown id cannot be erased.
- **Fix:** they keep their tickets, and lose their text.
- **Test:** the case, in `cases/ci.txt`.
- **Cost:** those notes are gone, as they were in version 0.1.
