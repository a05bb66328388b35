# An aborted restore was published in place of the next

- **Found by:** the tester of the operator's tools.
- **Showed:** a reader's export was aborted, and the administrator's export of the same epoch was restored. The command exited with 0, and an erased mention was served.
- **Cause:** an abort does not end the attempt under way, and its claim compared only the names of the exports.
- **Fix:** the claim fails unless every chunk that the attempt has read is still staged.
- **Test:** `StagedRestoreTest.norOnThatOfAnotherExportOfTheSameEpoch`, and the case of this name.
