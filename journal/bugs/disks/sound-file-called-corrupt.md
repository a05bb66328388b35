# `serve` could call a sound file corrupt for good

- **Showed:** found by reading the code. A file that was put back just after a read of it had failed stayed listed as lost, also after a restart or another copy, and epochs waited for a salvage.
- **Cause:** the mark names the bad bytes by their checksum, which was taken after the failed read, and so of the sound ones.
- **Fix:** the reader hands over its check. The store marks only bytes that fail it, and that are the same before and after.
- **Test:** `LocalStorageTest.aFileThatIsPutBackJustAfterAFailedReadIsNotCalledCorrupt`.
- **Cost:** a corrupt file is read three more times, once.
