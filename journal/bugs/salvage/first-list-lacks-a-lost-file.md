# The first list of lost files could lack some

- **Showed:** `BlobFaultsTest`, which had been changed to wait for a second report. An operator could agree to a salvage after seeing only a part of the loss.
- **Cause:** the store of ledgers tried all other blobs when it found one lost. The replica store listed only those that their owners had already failed to fetch.
- **Fix:** before it lists a new loss, the distributor asks each owner which of its files it has verified, and has all others read. Reading every file would take too long.
- **Test:** `BlobFaultsTest` asks again that the first list be exact. `ReplicaScenariosTest.theFirstListHasEveryLostFileThoughOnlyOneWasReported` shows it every time.
- **Cost:** nothing until a file is lost. After a restart of all owners the list waits until their files have been read. Damage that changes neither a file's size nor its time still waits for a reader or the daily scrub.
