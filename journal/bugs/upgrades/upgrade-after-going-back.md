# After an upgrade that was given up, the next one reported a loss and never began

- **Showed:** `upgrade-after-going-back`, found by a tester of the operator's tools. `serve` took mentions while it converted, and the old version went on. The second upgrade asked for a salvage, though every mention was there.
- **Cause:** the old version trimmed that file of the log, and left the note of how far it was synced. That passed for a lost file.
- **Fix:** a cut names every stream that exists. So a missing one that the published cut leaves out, and that is older than one which it names, was trimmed, and its note is deleted.
- **Test:** `LocalDamageTest.aLogThatAnOlderVersionTrimmedIsNotLost`.
- **Cost:** none.
